package token

import (
	"bytes"
	"compress/flate"
	"io"
	"strings"
)

// packedPrefix starts a compressed token, which only cookies have.
const packedPrefix = "z"

// Pack about halves the length of a long token. The result is no token until Unpack has had it.
func Pack(text string) string {
	var compressed bytes.Buffer
	w, _ := flate.NewWriter(&compressed, flate.BestCompression) // Neither this level nor a buffer can fail.
	_, _ = io.WriteString(w, text)
	_ = w.Close()
	if packed := packedPrefix + keyEncoding.EncodeToString(compressed.Bytes()); len(packed) < len(text) {
		return packed
	}
	return text
}

// Unpack undoes Pack for a token of up to so many bytes, and leaves all else as it is.
func Unpack(text string, limit int) string {
	encoded, packed := strings.CutPrefix(text, packedPrefix)
	compressed, err := keyEncoding.DecodeString(encoded)
	if !packed || err != nil {
		return text
	}
	plain, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(compressed)), int64(limit)+1))
	if err != nil || len(plain) > limit {
		return text
	}
	return string(plain)
}
