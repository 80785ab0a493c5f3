package memory
var Ahead, First, Lock, NoCount int
