// Package chart tests deploy/chart and the Dockerfile, with Helm but with no Kubernetes or container engine.
package chart

import (
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	apps "k8s.io/api/apps/v1"
	core "k8s.io/api/core/v1"
	policy "k8s.io/api/policy/v1"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"sigs.k8s.io/yaml"
)

const (
	checkout = "../.."
	chart    = checkout + "/deploy/chart"
	// required has the values that a user must give.
	required = `
image: freshet:test
config:
  etcd: {endpoints: ["http://etcd:2379"]}
  tables: [trips]
  shards: [{url: "postgres://freshet@pg/app"}]`
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// helm runs a command with a file for each text of values. Later ones override earlier ones.
func helm(t *testing.T, args []string, values ...string) (string, error) {
	for _, text := range values {
		path := filepath.Join(t.TempDir(), "values.yaml")
		check(t, os.WriteFile(path, []byte(text), 0o600))
		args = append(args, "--values", path)
	}
	out, err := exec.Command("helm", args...).CombinedOutput()
	return string(out), err
}

// release is what the chart renders. Objects that it leaves out are zero.
type release struct {
	file       core.ConfigMap
	service    core.Service
	budget     policy.PodDisruptionBudget
	deployment apps.Deployment
	daemonSet  apps.DaemonSet
}

// render lints the chart, and fails on any field that Kubernetes' types do not have.
func render(t *testing.T, values ...string) *release {
	t.Helper()
	values = append([]string{required}, values...)
	if out, err := helm(t, []string{"lint", "--strict", chart}, values...); err != nil {
		t.Fatalf("helm lint: %v\n%s", err, out)
	}
	out, err := helm(t, []string{"template", "freshet", chart}, values...)
	if err != nil {
		t.Fatalf("helm template: %v\n%s", err, out)
	}
	r := new(release)
	objects := map[string]meta.Object{
		"v1 ConfigMap": &r.file, "v1 Service": &r.service, "policy/v1 PodDisruptionBudget": &r.budget,
		"apps/v1 Deployment": &r.deployment, "apps/v1 DaemonSet": &r.daemonSet,
	}
	for _, document := range strings.Split("\n"+out, "\n---\n")[1:] {
		var head meta.TypeMeta
		check(t, yaml.Unmarshal([]byte(document), &head))
		object := objects[head.APIVersion+" "+head.Kind]
		if object == nil {
			t.Fatalf("an object of an unknown kind:\n%s", document)
		}
		check(t, yaml.UnmarshalStrict([]byte(document), object))
	}
	return r
}

func (r *release) isLocal() bool { return r.daemonSet.Name != "" }

func (r *release) template() core.PodTemplateSpec {
	if r.isLocal() {
		return r.daemonSet.Spec.Template
	}
	return r.deployment.Spec.Template
}

// surges reports whether a roll starts a new pod before it stops an old one.
func (r *release) surges() bool {
	if r.isLocal() {
		return r.daemonSet.Spec.UpdateStrategy.RollingUpdate.MaxSurge.IntValue() > 0
	}
	return r.deployment.Spec.Strategy.RollingUpdate.MaxSurge.IntValue() > 0
}

func TestValuesReachTheObjects(t *testing.T) {
	t.Parallel()
	tier := render(t, "{memoryMiB: 2000000, cpu: 0.5, podAnnotations: {team: rides}, pod: {nodeSelector: {pool: cache}}}")
	local := render(t, "{mode: local, socketDirectory: /run/freshet-rides}")
	pod, volumes := tier.template(), local.template().Spec.Volumes
	resources := pod.Spec.Containers[0].Resources
	for claim, holds := range map[string]bool{
		"the Service selects the pods":      maps.Equal(tier.service.Spec.Selector, pod.Labels),
		"the budget selects the pods":       maps.Equal(tier.budget.Spec.Selector.MatchLabels, pod.Labels),
		"the Deployment selects the pods":   maps.Equal(tier.deployment.Spec.Selector.MatchLabels, pod.Labels),
		"the budget lets one pod go":        tier.budget.Spec.MaxUnavailable.IntValue() == 1,
		"a DaemonSet has no budget":         local.budget.Name == "",
		"the socket is in the chosen place": volumes[len(volumes)-1].HostPath.Path == "/run/freshet-rides",
		"the file has the memory for rows":  strings.Contains(tier.file.Data["freshet.yaml"], "memory: 2000000MiB"),
		"a tier needs no root or hostPath":  pod.Spec.InitContainers == nil && pod.Spec.Volumes[len(pod.Spec.Volumes)-1].EmptyDir != nil,
		"the limit adds the overhead":       resources.Limits.Memory().Value() == 2000512<<20,
		"processor time has no limit":       resources.Limits.Cpu().IsZero() && resources.Requests.Cpu().MilliValue() == 500,
		"the pod has the user's fields":     pod.Annotations["team"] == "rides" && pod.Spec.NodeSelector["pool"] == "cache",
		"a changed file replaces the pods":  !reflect.DeepEqual(render(t).template(), render(t, "config: {origin_limit: 5}").template()),
		"one more replica replaces no pod":  reflect.DeepEqual(render(t).template(), render(t, "replicas: 4").template()),
	} {
		if !holds {
			t.Error("it is not so that", claim)
		}
	}
}

func TestWrongValuesAreRefusedByName(t *testing.T) {
	t.Parallel()
	for _, wrong := range []struct{ release, values, named string }{
		{"freshet", "image: ''", "image"},
		{"freshet", "mode: sidecar", "mode"},
		{"freshet", "replica: 3", "replica"},
		{"freshet", "memoryMiB: 4GB", "memoryMiB"},
		{"freshet", "overheadMiB: 100", "overheadMiB"},
		{"freshet", "socketDirectory: /var/run", "socketDirectory"},
		{"freshet", "rowsDirectory: /var/lib", "rowsDirectory"},
		{"freshet", "savedRows: true", "savedRows"},
		{"freshet", "pod: {containers: []}", "containers"},
		{"freshet", "config: {etcd: null}", "etcd"},
		{"freshet", "config: {memory: 8GB}", "config.memory is set by the chart"},
		{strings.Repeat("a", 32), "{}", "at most 31 characters"},
	} {
		out, err := helm(t, []string{"template", wrong.release, chart}, required, wrong.values)
		if err == nil || !strings.Contains(out, wrong.named) {
			t.Errorf("%s got no refusal with %q:\n%s", wrong.values, wrong.named, out)
		}
	}
}
