package chart

import (
	"crypto/tls"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	core "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/util/intstr"

	"github.com/freshet/freshet/internal/lab/sandbox/proc"
)

// files are the keys and contents of a Secret or a ConfigMap.
type files map[string]string

// pod does with a rendered template what a kubelet would, but with plain processes. A loopback address stands in for
// its network, and directories for its mounts. Only under root do its containers get their users, and init containers run.
type pod struct {
	*proc.Process
	t              *testing.T
	spec           core.PodSpec
	name, ip, zone string
	// dir holds its volumes, machine its hostPaths, and image its programs.
	dir, machine, image string
}

func isRoot() bool { return os.Geteuid() == 0 }

// publicDir is a temporary directory that the containers' users can enter, and short enough for sockets.
func publicDir(t *testing.T) string {
	dir, err := os.MkdirTemp("", "chart-")
	check(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	check(t, os.Chmod(dir, 0o755))
	return dir
}

// buildImage follows the COPY and RUN lines of the Dockerfile's first stage, and returns the directory of the program.
func buildImage(t *testing.T) string {
	text, err := os.ReadFile(filepath.Join(checkout, "Dockerfile"))
	check(t, err)
	src := publicDir(t)
	for line := range strings.Lines(string(text)) {
		instruction, rest, _ := strings.Cut(line, " ")
		words := strings.Fields(rest)
		var cmd *exec.Cmd
		switch {
		case instruction == "COPY" && words[0] == "--from=build":
			return filepath.Dir(filepath.Join(src, strings.TrimPrefix(words[1], "/src")))
		case instruction == "COPY":
			words[len(words)-1] = filepath.Join(src, words[len(words)-1])
			cmd = exec.Command("sh", "-c", "cp -R "+strings.Join(words, " "))
			cmd.Dir = checkout
		case instruction == "RUN":
			cmd = exec.Command("sh", "-c", rest)
			cmd.Dir, cmd.Env = src, append(os.Environ(), "VERSION=test")
		default:
			continue
		}
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%s%v\n%s", line, err, out)
		}
	}
	t.Fatal("the Dockerfile copies nothing from its first stage")
	return ""
}

func (p *pod) volumeDir(name string) string {
	for _, volume := range p.spec.Volumes {
		if volume.Name == name && volume.HostPath != nil {
			return filepath.Join(p.machine, volume.HostPath.Path)
		}
	}
	return filepath.Join(p.dir, name)
}

// outside turns a container's paths, and its addresses with no host, into those that stand in for them.
func (p *pod) outside(c core.Container, text string) string {
	pairs := []string{": :", ": " + p.ip + ":"}
	for _, mount := range c.VolumeMounts {
		pairs = append(pairs, mount.MountPath, p.volumeDir(mount.Name))
	}
	return strings.NewReplacer(pairs...).Replace(text)
}

// mount makes the volumes, or brings them up to date.
func (p *pod) mount(configMaps, secrets map[string]files) {
	for _, volume := range p.spec.Volumes {
		dir := p.volumeDir(volume.Name)
		check(p.t, os.MkdirAll(dir, 0o755))
		switch {
		case volume.ConfigMap != nil:
			for key, text := range configMaps[volume.ConfigMap.Name] {
				p.replaceFile(filepath.Join(dir, key), p.outside(p.spec.Containers[0], text), 0o644)
			}
		case volume.EmptyDir != nil:
			check(p.t, os.Chmod(dir, 0o777))
		case volume.Secret != nil:
			for key, text := range secrets[volume.Secret.SecretName] {
				p.replaceFile(filepath.Join(dir, key), text, fs.FileMode(*volume.Secret.DefaultMode))
			}
		}
	}
}

func (p *pod) replaceFile(path, text string, mode fs.FileMode) {
	draft := path + ".draft"
	check(p.t, os.WriteFile(draft, []byte(text), mode))
	if group := p.spec.SecurityContext.FSGroup; group != nil && isRoot() {
		check(p.t, os.Chown(draft, 0, int(*group)))
	}
	check(p.t, os.Rename(draft, path))
}

func (p *pod) command(c core.Container, words ...string) *exec.Cmd {
	cmd := exec.Command("env") // which looks the program up on the container's PATH
	for _, word := range words {
		cmd.Args = append(cmd.Args, p.outside(c, word))
	}
	cmd.Dir, cmd.Env = p.dir, []string{"PATH=" + p.image + ":/usr/bin:/bin"}
	fields := map[string]string{"metadata.name": p.name, "status.podIP": p.ip, "metadata.labels['" + core.LabelTopologyZone + "']": p.zone}
	for _, variable := range c.Env {
		cmd.Env = append(cmd.Env, variable.Name+"="+fields[variable.ValueFrom.FieldRef.FieldPath])
	}
	if isRoot() {
		user := p.spec.SecurityContext.RunAsUser
		if c.SecurityContext.RunAsUser != nil {
			user = c.SecurityContext.RunAsUser
		}
		cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uint32(*user), Gid: uint32(*p.spec.SecurityContext.RunAsGroup)}}
	}
	return cmd
}

// exec runs a command that must succeed in a container, and returns what it printed.
func (p *pod) exec(c core.Container, words ...string) string {
	p.t.Helper()
	out, err := p.command(c, words...).CombinedOutput()
	if err != nil {
		p.t.Fatalf("%s in %s: %v\n%s", words, p.name, err, out)
	}
	return string(out)
}

// freshet runs an operator's command as `kubectl exec` would.
func (p *pod) freshet(command string) string {
	p.t.Helper()
	return p.exec(p.spec.Containers[0], "freshet", command, "--config", "/etc/freshet/freshet.yaml")
}

func (p *pod) start() {
	if isRoot() {
		for _, c := range p.spec.InitContainers {
			p.exec(c, c.Command...)
		}
	}
	var err error
	c := p.spec.Containers[0]
	p.Process, err = proc.Start(p.command(c, c.Command...), filepath.Join(p.dir, "log"))
	check(p.t, err)
	p.t.Cleanup(func() {
		if p.t.Failed() {
			p.t.Logf("%s:\n%s", p.name, p.LogTail())
		}
		p.Kill()
	})
}

// terminate fails unless the node ends well within the grace period.
func (p *pod) terminate() {
	grace := time.Duration(*p.spec.TerminationGracePeriodSeconds) * time.Second
	if !p.Stop(syscall.SIGTERM, grace) || p.Err() != nil {
		p.t.Errorf("%s did not stop cleanly within %s: %v", p.name, grace, p.Err())
	}
}

// addr is where a named port is, or empty if the container has none of that name.
func (p *pod) addr(name intstr.IntOrString) string {
	for _, port := range p.spec.Containers[0].Ports {
		if port.Name == name.String() {
			return net.JoinHostPort(p.ip, fmt.Sprint(port.ContainerPort))
		}
	}
	return ""
}

// prober, like a kubelet, verifies no certificate.
var prober = &http.Client{
	Timeout:   10 * time.Second,
	Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}},
}

func (p *pod) probe(get *core.HTTPGetAction) error {
	if !p.Alive() {
		p.t.Fatalf("%s has ended: %v", p.name, p.Err())
	}
	reply, err := prober.Get(strings.ToLower(string(get.Scheme)) + "://" + p.addr(get.Port) + get.Path)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	return complain(reply.StatusCode == http.StatusOK, "%s of %s: %s", get.Path, p.name, reply.Status)
}

func (p *pod) ready() error { return p.probe(p.spec.Containers[0].ReadinessProbe.HTTPGet) }
func (p *pod) live() error  { return p.probe(p.spec.Containers[0].LivenessProbe.HTTPGet) }
