package libpq

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// revocations are lists of revoked certificates. They come from the operator's own files and can only refuse, so their signatures do not matter.
type revocations []*x509.RevocationList

// readRevocations reads a file, and those of a directory that `openssl rehash` has named. As in libpq, either may be missing.
func readRevocations(file, dir string) (lists revocations, err error) {
	var paths []string
	if dir != "" {
		if paths, err = filepath.Glob(filepath.Join(dir, "*.r[0-9]*")); err != nil {
			return nil, fmt.Errorf("read sslcrldir: %w", err)
		}
	}
	if file != "" {
		paths = append(paths, file)
	}
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("read a revocation list: %w", err)
		}
		for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
			if block.Type != "X509 CRL" {
				continue
			}
			list, err := x509.ParseRevocationList(block.Bytes)
			if err != nil {
				return nil, fmt.Errorf("read the revocation list %s: %w", path, err)
			}
			lists = append(lists, list)
		}
	}
	return lists, nil
}

func (r revocations) check(state tls.ConnectionState) error {
	for _, certificate := range slices.Concat(state.PeerCertificates, slices.Concat(state.VerifiedChains...)) {
		names := func(entry x509.RevocationListEntry) bool {
			return entry.SerialNumber.Cmp(certificate.SerialNumber) == 0
		}
		for _, list := range r {
			if bytes.Equal(list.RawIssuer, certificate.RawIssuer) && slices.ContainsFunc(list.RevokedCertificateEntries, names) {
				return fmt.Errorf("the certificate of %s has been revoked", certificate.Subject)
			}
		}
	}
	return nil
}
