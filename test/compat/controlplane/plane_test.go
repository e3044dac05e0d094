package controlplane

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	apps "k8s.io/api/apps/v1"
	core "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/resource"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/fields"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/tools/cache"
	"k8s.io/client-go/tools/clientcmd"
	watchtools "k8s.io/client-go/tools/watch"

	"github.com/cairn-kv/cairn/internal/base/certs/certstest"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
	"github.com/cairn-kv/cairn/test/compat/target"
)

// -impatient shows that no election is lost at Kubernetes' own deadline of 10 s. It is off because a starved
// machine loses them on any store. Give it on one that is not. See journal/716-a-real-control-plane.md.
var impatient = flag.Bool("impatient", false, "leave the controllers' deadline for renewing their elections at 10 s, not 60")

const (
	machines   = 20
	podsAtOnce = 50
)

// A plane is an API server, a controller manager and a scheduler, with machines that run nothing and one deployment.
type plane struct {
	t          *testing.T
	client     *kubernetes.Clientset
	processes  map[string]*target.Process
	pods       watch.Interface      // resumes where it was, but never lists again
	bound      map[types.UID]string // each pod's machine, by that watch
	replicas   int
	firstLists map[string]string // see countLists
}

func requireKubernetes(t *testing.T) {
	if os.Getenv("COMPAT_KUBERNETES") == "" {
		t.Skip("COMPAT_KUBERNETES must name the directory of kube-apiserver: test/compat/run installs one")
	}
	t.Parallel()
}

// startPlane starts a control plane on the store at a URL, and schedules some pods. It takes only its ports from c.
func startPlane(t *testing.T, c *cluster.Cluster, store string) *plane {
	p := &plane{t: t, processes: map[string]*target.Process{}, bound: map[types.UID]string{}}
	start := func(name, flags string, args ...any) {
		p.processes[name] = target.StartProcess(t, filepath.Join(os.Getenv("COMPAT_KUBERNETES"), name), strings.Fields(fmt.Sprintf(flags, args...))...)
	}
	file := func(format string, args ...any) string {
		path := filepath.Join(t.TempDir(), "file")
		require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, format, args...), 0o600))
		return path
	}
	ca, address := certstest.NewCA(t), target.FreeAddress(t, c)
	server := ca.Issue("kube-apiserver")
	_, port, _ := net.SplitHostPort(address)
	start("kube-apiserver", `--etcd-servers %s --bind-address 127.0.0.1 --advertise-address 127.0.0.1 --secure-port %s --endpoint-reconciler-type none
		--tls-cert-file %[3]s --tls-private-key-file %[4]s --service-account-key-file %[3]s --service-account-signing-key-file %[4]s
		--service-account-issuer https://localhost --token-auth-file %[5]s --authorization-mode RBAC --service-cluster-ip-range 10.96.0.0/16
		--disable-admission-plugins TaintNodesByCondition,ServiceAccount`,
		store, port, server.CertFile, server.KeyFile, file("token,admin,admin,system:masters"))

	kubeconfig := file(`{"current-context": "c", "contexts": [{"name": "c", "context": {"cluster": "c", "user": "u"}}],
		"clusters": [{"name": "c", "cluster": {"server": "https://%s", "certificate-authority": %q}}], "users": [{"name": "u", "user": {"token": "token"}}]}`, address, ca.CertFile)
	config, err := clientcmd.BuildConfigFromFlags("", kubeconfig)
	require.NoError(t, err)
	config.QPS = -1
	p.client = kubernetes.NewForConfigOrDie(config)
	p.persist("the API server", func(ctx context.Context) error { return p.client.RESTClient().Get().AbsPath("/readyz").Do(ctx).Error() })

	both := "--secure-port 0 --kube-api-qps 200 --kube-api-burst 200 --kubeconfig " + kubeconfig
	if !*impatient {
		both += " --leader-elect-renew-deadline 60s --leader-elect-lease-duration 90s"
	}
	start("kube-scheduler", "%s", both)
	// With no kubelets, the controller that judges machines would evict every pod.
	start("kube-controller-manager", "%s --controllers deployment,replicaset,garbagecollector,serviceaccount,namespace", both)
	p.populate()
	p.schedule()
	p.firstLists = p.countLists()
	return p
}

// persist repeats a request, as Kubernetes' clients do, until it succeeds.
func (p *plane) persist(what string, request func(context.Context) error) {
	require.NoError(p.t, cluster.Await(clustertest.Context(p.t), what, request))
}

func (p *plane) populate() {
	t, ctx := p.t, p.t.Context()
	for i := range machines {
		_, err := p.client.CoreV1().Nodes().Create(ctx, &core.Node{
			ObjectMeta: meta.ObjectMeta{Name: fmt.Sprint("machine", i)},
			Status:     core.NodeStatus{Allocatable: core.ResourceList{core.ResourcePods: resource.MustParse("100000")}},
		}, meta.CreateOptions{})
		require.NoError(t, err)
	}
	labels := map[string]string{"app": "work"}
	_, err := p.client.AppsV1().Deployments(meta.NamespaceSystem).Create(ctx, &apps.Deployment{
		ObjectMeta: meta.ObjectMeta{Name: "work"},
		Spec: apps.DeploymentSpec{Replicas: new(int32), Selector: &meta.LabelSelector{MatchLabels: labels}, Template: core.PodTemplateSpec{
			ObjectMeta: meta.ObjectMeta{Labels: labels, Annotations: map[string]string{"padding": strings.Repeat("x", 5000)}},
			Spec:       core.PodSpec{Containers: []core.Container{{Name: "work", Image: "none"}}},
		}},
	}, meta.CreateOptions{})
	require.NoError(t, err)

	list, err := p.client.CoreV1().Pods("").List(ctx, meta.ListOptions{})
	require.NoError(t, err)
	p.pods, err = watchtools.NewRetryWatcherWithContext(ctx, list.ResourceVersion, cache.NewListWatchFromClient(p.client.CoreV1().RESTClient(), "pods", "", fields.Everything()))
	require.NoError(t, err)
}

func (p *plane) schedule() { p.scheduleThrough(func() {}) }

// scheduleThrough asks for more pods, calls fault once the first has a machine, and waits until the watch has shown each with one.
func (p *plane) scheduleThrough(fault func()) {
	p.replicas += podsAtOnce
	p.persist("more replicas", func(ctx context.Context) error {
		patch := fmt.Appendf(nil, `{"spec": {"replicas": %d}}`, p.replicas)
		_, err := p.client.AppsV1().Deployments(meta.NamespaceSystem).Patch(ctx, "work", types.MergePatchType, patch, meta.PatchOptions{})
		return err
	})
	for len(p.bound) < p.replicas {
		select {
		case event := <-p.pods.ResultChan():
			pod, ok := event.Object.(*core.Pod)
			require.True(p.t, ok && event.Type != watch.Deleted, "the watch gave %v", event)
			if machine, bound := p.bound[pod.UID]; bound {
				require.Equal(p.t, machine, pod.Spec.NodeName, "%s was bound twice", pod.Name)
			} else if pod.Spec.NodeName != "" {
				p.bound[pod.UID] = pod.Spec.NodeName
				if len(p.bound) == p.replicas-podsAtOnce+1 {
					fault()
				}
			}
		case <-time.After(clustertest.Patience):
			p.t.Fatalf("only %d of %d pods were scheduled", len(p.bound), p.replicas)
		}
	}
}

// requireUndisturbed checks that nothing has lost its election or listed again, and that a list agrees with the watch.
func (p *plane) requireUndisturbed() {
	t, ctx := p.t, clustertest.Context(p.t)
	for name, process := range p.processes {
		require.True(t, process.Running(), "%s has exited, as it does on losing its election", name)
	}
	caches := p.countLists()
	for kind, lists := range caches {
		require.Equal(t, cmp.Or(p.firstLists[kind], "1"), lists, "the watch cache of %s has listed again", kind)
	}
	list, err := p.client.CoreV1().Pods("").List(ctx, meta.ListOptions{})
	require.NoError(t, err)
	stored := map[types.UID]string{}
	for _, pod := range list.Items {
		stored[pod.UID] = pod.Spec.NodeName
	}
	require.Equal(t, p.bound, stored)
	t.Logf("%d pods were scheduled, and none of %d kinds was listed again", len(stored), len(caches))
}

// countLists returns how often the API server has filled a watch cache, for each kind of object. A kind may have two.
func (p *plane) countLists() map[string]string {
	metrics, err := p.client.RESTClient().Get().AbsPath("/metrics").DoRaw(clustertest.Context(p.t))
	require.NoError(p.t, err)
	counts := map[string]string{}
	for _, line := range regexp.MustCompile(`(?m)^apiserver_watch_cache_initializations_total(.*) (\d+)$`).FindAllStringSubmatch(string(metrics), -1) {
		counts[line[1]] = line[2]
	}
	require.NotEmpty(p.t, counts)
	return counts
}
