package memory
import ("os";"strings")
func on(s string) bool { return strings.Contains(os.Getenv("T"), s) }
var far, exact, hugeAhead, hugeIndex, small = on("f"), on("e"), on("h"), on("i"), on("g")
//go:noescape
func hintFar(first *byte, lines int)
func hintRow(first *byte, lines int) { if far { hintFar(first, lines) } else { hintRead(first, lines) } }
