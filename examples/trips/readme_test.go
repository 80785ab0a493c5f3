package main

import (
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox/bintest"
	"github.com/freshet/freshet/internal/lab/sandbox/pgbin"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/sandbox/ports"
	"github.com/freshet/freshet/internal/lab/sandbox/proc"
)

// step matches a block of commands, and the block of their output if one follows.
var step = regexp.MustCompile("(?s)```sh\n(.*?)```\n(?:\n```text\n(.*?)```)?")

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestTheREADMEsCommandsPrintWhatItSays(t *testing.T) {
	if testing.Short() {
		t.Skip("it needs PostgreSQL")
	}
	readme, err := os.ReadFile("README.md")
	check(t, err)
	dir := t.TempDir()
	printed := filepath.Join(dir, "printed")
	var script, want strings.Builder
	for _, match := range step.FindAllStringSubmatch(string(readme), -1)[1:] {
		commands, output := match[1], match[2]
		if output != "" {
			commands = fmt.Sprintf("{\n%s} >> %q\n", commands, printed)
		}
		script.WriteString(commands)
		want.WriteString(output)
	}

	const onFailure = `trap 'cat "$WORK/node.log"; kill $(jobs -p); exit 1' ERR` + "\n"
	bash := exec.Command("bash", "-E", "-o", "pipefail", "-c", onFailure+script.String())
	bash.Env = append(firstBlock(t), "TMPDIR="+dir, "no_proxy=127.0.0.1")
	shell, err := proc.Start(bash, filepath.Join(dir, "shell.log"))
	check(t, err)
	defer time.AfterFunc(10*time.Minute, shell.Kill).Stop()
	check(t, shell.Err())
	got, err := os.ReadFile(printed)
	check(t, err)
	if string(got) != want.String() {
		t.Errorf("they printed\n%s\nand not\n%s\nThe log ends with\n%s", got, &want, shell.LogTail())
	}
}

// firstBlock provides what the README asks of its reader, and returns the environment that its first block sets.
func firstBlock(t *testing.T) []string {
	binary := bintest.Binary{Race: true}
	t.Cleanup(binary.Remove)
	postgres, err := pgbin.Find()
	check(t, err)
	env := append(os.Environ(), "PATH="+filepath.Dir(binary.Path(t))+":"+postgres.Dir+":"+os.Getenv("PATH"))
	for shard := range 2 {
		server := pgtest.Start(t, pgtest.Options{Number: shard, Password: "secret"}).Primary()
		login, err := url.Parse(server.DSN)
		check(t, err)
		env = append(env, fmt.Sprintf("SHARD%d=%s", shard, server.Addr), "PGUSER="+login.User.Username(), "PGPASSWORD=secret")
	}
	var claims ports.Claims
	t.Cleanup(claims.Release)
	for _, name := range []string{"SERVICE", "CACHE", "CACHE_HTTP", "CACHE_PEER"} {
		addr, err := claims.Free("127.0.0.1")
		check(t, err)
		env = append(env, name+"="+addr)
	}
	return env
}
