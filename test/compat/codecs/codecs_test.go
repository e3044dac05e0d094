// Package codecs measures ways to compress one value, on objects as Kubernetes stores them.
// It is in this module for Kubernetes' types. journal/250 has the results.
package codecs

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
	"github.com/minio/minlz"
	coordination "k8s.io/api/coordination/v1"
	core "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/resource"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
)

type maker struct{ *rand.Rand }

func (m maker) hex(n int) (s string) {
	for len(s) < n {
		s += fmt.Sprintf("%016x", m.Uint64())
	}
	return s[:n]
}

func (m maker) word() string {
	words := []string{"payments", "search", "ledger", "ingest", "gateway", "metrics", "cache", "auth", "billing", "queue", "render", "index", "proxy", "export", "audit", "session"}
	return words[m.IntN(len(words))]
}

func (m maker) name() string    { return m.word() + "-" + m.word() + "-" + m.hex(5) }
func (m maker) time() meta.Time { return meta.Unix(1_790_000_000+m.Int64N(1e6), 0) }
func (m maker) uid() types.UID {
	return types.UID(fmt.Sprintf("%s-%s-%s-%s-%s", m.hex(8), m.hex(4), m.hex(4), m.hex(4), m.hex(12)))
}

// managed lists the fields of v, as an API server does for each manager.
func (m maker) managed(manager string, v any) meta.ManagedFieldsEntry {
	var fields func(any) map[string]any
	fields = func(v any) map[string]any {
		out := map[string]any{}
		switch v := v.(type) {
		case map[string]any:
			for name, field := range v {
				out["f:"+name] = fields(field)
			}
		case []any:
			for _, item := range v {
				if item, ok := item.(map[string]any); ok && (item["name"] != nil || item["type"] != nil) {
					out[fmt.Sprintf(`k:{"name":"%v%v"}`, item["name"], item["type"])] = fields(item)
				}
			}
		}
		return out
	}
	var plain any
	_ = json.Unmarshal(asJSON(v), &plain)
	at := m.time()
	entry := meta.ManagedFieldsEntry{Manager: manager, Operation: "Update", APIVersion: "v1", Time: &at, FieldsType: "FieldsV1", FieldsV1: new(meta.FieldsV1)}
	_ = entry.FieldsV1.UnmarshalJSON(asJSON(fields(plain)))
	return entry
}

func (m maker) meta() meta.ObjectMeta {
	return meta.ObjectMeta{
		Name: m.name(), Namespace: m.word(), UID: m.uid(), CreationTimestamp: m.time(),
		OwnerReferences: []meta.OwnerReference{{APIVersion: "apps/v1", Kind: "ReplicaSet", Name: m.name(), UID: m.uid()}},
	}
}

// pod returns a pod before and after one of its containers restarts.
func (m maker) pod(containers int) (before, after *core.Pod) {
	p := &core.Pod{ObjectMeta: m.meta()}
	p.Labels = map[string]string{"app.kubernetes.io/name": m.word(), "app.kubernetes.io/instance": m.name(), "pod-template-hash": m.hex(10)}
	p.Spec = core.PodSpec{NodeName: m.name(), RestartPolicy: "Always", DNSPolicy: "ClusterFirst", SchedulerName: "default-scheduler", ServiceAccountName: m.word()}
	for range containers {
		amounts := core.ResourceList{"cpu": *resource.NewMilliQuantity(m.Int64N(4000), resource.DecimalSI), "memory": *resource.NewQuantity(m.Int64N(64)<<26, resource.BinarySI)}
		c := core.Container{
			Name: m.name(), Image: "registry.example/" + m.word() + "/" + m.word() + ":" + m.hex(7), Args: []string{"--config=/etc/" + m.word() + ".yaml", "--log-level=info"},
			Ports: []core.ContainerPort{{Name: "http", ContainerPort: m.Int32N(9000), Protocol: "TCP"}}, Resources: core.ResourceRequirements{Limits: amounts, Requests: amounts},
			VolumeMounts:           []core.VolumeMount{{Name: "kube-api-access-" + m.hex(5), MountPath: "/var/run/secrets/kubernetes.io/serviceaccount", ReadOnly: true}},
			TerminationMessagePath: "/dev/termination-log", TerminationMessagePolicy: "File", ImagePullPolicy: "IfNotPresent",
		}
		for range 4 + m.IntN(12) {
			c.Env = append(c.Env, core.EnvVar{Name: m.word() + "_" + m.word() + "_URL", Value: fmt.Sprintf("https://%s.svc.cluster.local:%d", m.name(), m.IntN(9000))})
		}
		p.Spec.Containers = append(p.Spec.Containers, c)
		p.Status.ContainerStatuses = append(p.Status.ContainerStatuses, core.ContainerStatus{
			Name: c.Name, Image: c.Image, ImageID: c.Image + "@sha256:" + m.hex(64), ContainerID: "containerd://" + m.hex(64), Ready: true,
			State: core.ContainerState{Running: &core.ContainerStateRunning{StartedAt: m.time()}},
		})
	}
	for _, kind := range []core.PodConditionType{"Initialized", "Ready", "ContainersReady", "PodScheduled"} {
		p.Status.Conditions = append(p.Status.Conditions, core.PodCondition{Type: kind, Status: "True", LastTransitionTime: m.time()})
	}
	p.ManagedFields = []meta.ManagedFieldsEntry{m.managed("kube-controller-manager", p.Spec), m.managed("kubelet", p.Status)}

	q := p.DeepCopy()
	s := &q.Status.ContainerStatuses[0]
	s.LastTerminationState.Terminated = &core.ContainerStateTerminated{ExitCode: 137, Reason: "OOMKilled", FinishedAt: m.time(), ContainerID: s.ContainerID}
	s.RestartCount, s.ContainerID, s.Ready = 1, "containerd://"+m.hex(64), false
	for i := 1; i <= 2; i++ {
		c := &q.Status.Conditions[i]
		c.Status, c.Reason, c.Message, c.LastTransitionTime = "False", "ContainersNotReady", "containers with unready status: ["+s.Name+"]", m.time()
	}
	q.ManagedFields[1] = m.managed("kubelet", q.Status)
	return p, q
}

// node returns a node before and after it reports its status.
func (m maker) node() (before, after *core.Node) {
	n := &core.Node{ObjectMeta: m.meta()}
	for range 50 {
		image := "registry.example/" + m.word() + "/" + m.word()
		n.Status.Images = append(n.Status.Images, core.ContainerImage{Names: []string{image + "@sha256:" + m.hex(64), image + ":" + m.hex(7)}, SizeBytes: m.Int64N(1e9)})
	}
	for _, kind := range []string{"MemoryPressure", "DiskPressure", "PIDPressure", "Ready"} {
		n.Status.Conditions = append(n.Status.Conditions, core.NodeCondition{
			Type: core.NodeConditionType(kind), Status: "False", Reason: "KubeletHasNo" + kind, Message: "kubelet has no " + kind, LastHeartbeatTime: m.time(), LastTransitionTime: m.time(),
		})
	}
	n.ManagedFields = []meta.ManagedFieldsEntry{m.managed("kubelet", n.Status)}
	after, now := n.DeepCopy(), m.time()
	for i := range after.Status.Conditions {
		after.Status.Conditions[i].LastHeartbeatTime = now
	}
	after.ManagedFields[0].Time = &now
	return n, after
}

// lease returns a node's lease before and after a renewal.
func (m maker) lease() (before, after *coordination.Lease) {
	l := &coordination.Lease{ObjectMeta: m.meta()}
	l.Spec = coordination.LeaseSpec{HolderIdentity: &l.Name, LeaseDurationSeconds: new(int32(40)), RenewTime: &meta.MicroTime{Time: m.time().Time}}
	l.ManagedFields = []meta.ManagedFieldsEntry{m.managed("kubelet", l.Spec)}
	after, now := l.DeepCopy(), m.time()
	after.Spec.RenewTime.Time, after.ManagedFields[0].Time = now.Time, &now
	return l, after
}

func (m maker) noise(n int) []byte {
	b := make([]byte, n)
	for i := range b {
		b[i] = byte(m.Uint32())
	}
	return b
}

// text is like the fleet's of package bench.
func (m maker) text(n int) (b []byte) {
	fields := []string{
		`"name":"worker-`, `"image":"registry.example/batch/runner:v`, `"cpuMillis":"`, `"memoryBytes":"`, `"phase":"Running","restartCount":"`,
		`"lastTransitionTime":"2025-03-14T09:`, `"mountPath":"/var/lib/task/`, `"protocol":"TCP","containerPort":"`, `"owner":"team-`,
		`"priorityClass":"production-`, `"type":"Ready","status":"True","generation":"`, `"uid":"`,
	}
	for len(b) < n {
		b = fmt.Appendf(b, `%s%x",`, fields[m.IntN(len(fields))], m.Uint64N(1<<(28+m.IntN(36))))
	}
	return b[:n]
}

func asJSON(v any) []byte {
	b, _ := json.Marshal(v)
	return b
}

type message interface{ Marshal() ([]byte, error) }

func asProtobuf(before, after message) (x, y []byte) {
	x, _ = before.Marshal()
	y, _ = after.Marshal()
	return x, y
}

func bothAsJSON(before, after any) (x, y []byte) { return asJSON(before), asJSON(after) }

var kinds = []struct {
	name string
	make func(maker) (before, after []byte)
}{
	{"lease", func(m maker) (_, _ []byte) { return asProtobuf(m.lease()) }},
	{"pod", func(m maker) (_, _ []byte) { return asProtobuf(m.pod(2)) }},
	{"node", func(m maker) (_, _ []byte) { return asProtobuf(m.node()) }},
	{"podJSON", func(m maker) (_, _ []byte) { return bothAsJSON(m.pod(2)) }},
	{"largeJSON", func(m maker) (_, _ []byte) { return bothAsJSON(m.pod(10)) }},
	{"encrypted", func(m maker) (_, _ []byte) { return m.noise(4000), m.noise(4000) }},
	{"fleet", func(m maker) (_, _ []byte) {
		same := m.text(6000)
		return append(m.text(850), same...), append(m.text(850), same...)
	}},
}

type codec struct {
	name   string
	pack   func(into, value []byte) []byte
	unpack func(into, packed []byte) ([]byte, error)
}

func codecs() []codec {
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(1))
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
	level := func(level int) func(_, _ []byte) []byte {
		return func(into, value []byte) []byte { b, _ := minlz.Encode(into, value, level); return b }
	}
	return []codec{
		{"s2", s2.Encode, s2.Decode},
		{"s2better", s2.EncodeBetter, s2.Decode},
		{"minlz", level(minlz.LevelFastest), minlz.Decode},
		{"minlzBalanced", level(minlz.LevelBalanced), minlz.Decode},
		{"zstd", func(into, value []byte) []byte { return encoder.EncodeAll(value, into[:0]) }, func(into, packed []byte) ([]byte, error) { return decoder.DecodeAll(packed, into[:0]) }},
	}
}

const objects = 1000 // too many for the processor to learn their branches

func updates(make1 func(maker) (_, _ []byte)) (before, after [][]byte) {
	m := maker{rand.New(rand.NewPCG(1, 1))}
	for range objects {
		x, y := make1(m)
		before, after = append(before, x), append(after, y)
	}
	return before, after
}

var buffer = make([]byte, 1<<20)

func each(values [][]byte, f func(into, value []byte) []byte) (results [][]byte) {
	for _, value := range values {
		results = append(results, slices.Clone(f(buffer, value)))
	}
	return results
}

// mean reports the mean of what f returns for each object, and of its least time in five passes.
func mean(b *testing.B, unit string, f func(i int) (bytes int)) {
	least, sum := time.Hour, 0
	for range 5 {
		began := time.Now()
		sum = 0
		for i := range objects {
			sum += f(i)
		}
		least = min(least, time.Since(began))
	}
	b.ReportMetric(float64(least.Microseconds())/objects, unit+"-µs")
	b.ReportMetric(float64(sum/objects), unit+"-B")
	b.ReportMetric(0, "ns/op")
}

// BenchmarkValue compresses each value alone.
func BenchmarkValue(b *testing.B) {
	for _, kind := range kinds {
		before, after := updates(kind.make)
		for _, c := range codecs() {
			b.Run(kind.name+"/"+c.name, func(b *testing.B) {
				packed := each(after, c.pack)
				mean(b, "pack", func(i int) int { return len(c.pack(buffer, after[i])) })
				mean(b, "unpack", func(i int) int { v, _ := c.unpack(buffer, packed[i]); return len(v) })
			})
		}
		b.Run(kind.name+"/s2AfterPrevious", func(b *testing.B) {
			mean(b, "pack", func(i int) int { return len(s2.MakeDict(before[i], nil).Encode(buffer, after[i])) })
		})
	}
}

// BenchmarkBlock compresses blocks of values, which are plain or were each compressed before. They are alone,
// as in a snapshot, or beside the values that they replaced, as in a chunk.
func BenchmarkBlock(b *testing.B) {
	all := codecs()
	plain, s2, zstd := codec{name: "plain", pack: func(_, value []byte) []byte { return value }}, all[0], all[len(all)-1]
	for _, kind := range kinds {
		before, after := updates(kind.make)
		for _, pair := range [][2]codec{{plain, s2}, {plain, zstd}, {s2, s2}, {s2, zstd}, {zstd, s2}} {
			b.Run(kind.name+"/"+pair[0].name+"In"+pair[1].name, func(b *testing.B) {
				before, after := each(before, pair[0].pack), each(after, pair[0].pack)
				for unit, lists := range map[string][][][]byte{"alone": {after}, "beside": {after, before}} {
					var block []byte
					var blocks [objects][]byte
					mean(b, unit, func(i int) int {
						for _, list := range lists {
							block = append(block, list[i]...)
						}
						if len(block) >= 256<<10 || i == objects-1 {
							blocks[i], block = append(blocks[i][:0], pair[1].pack(buffer, block)...), block[:0]
						}
						return len(blocks[i])
					})
					mean(b, unit+"Unpack", func(i int) int {
						if blocks[i] == nil {
							return 0
						}
						v, _ := pair[1].unpack(buffer, blocks[i])
						return len(v)
					})
				}
			})
		}
	}
}
