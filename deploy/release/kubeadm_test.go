package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/runtime/serializer"
	"k8s.io/client-go/kubernetes/scheme"
	"sigs.k8s.io/yaml"

	"github.com/cairn-kv/cairn/internal/base/certs/certstest"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

const etcdPKI = "/etc/kubernetes/pki/etcd"

// staticPod decodes a manifest strictly, checks that the pod can see every path that it is given, and returns its container.
func staticPod(t *testing.T, name string) corev1.Container {
	text, err := os.ReadFile("../kubeadm/" + name)
	require.NoError(t, err)
	object, _, err := serializer.NewCodecFactory(scheme.Scheme, serializer.EnableStrict).UniversalDeserializer().Decode(text, nil, nil)
	require.NoError(t, err)
	pod := object.(*corev1.Pod).Spec
	container := pod.Containers[0]
	require.True(t, pod.HostNetwork)
	for _, arg := range container.Args {
		if _, path, _ := strings.Cut(arg, "="); filepath.IsAbs(path) {
			require.True(t, slices.ContainsFunc(container.VolumeMounts, func(m corev1.VolumeMount) bool {
				return strings.HasPrefix(path, m.MountPath) &&
					slices.ContainsFunc(pod.Volumes, func(v corev1.Volume) bool { return v.Name == m.Name && v.HostPath.Path == m.MountPath })
			}), arg)
		}
	}
	return container
}

// A machine turns the manifests' paths and addresses into the test's.
type machine struct{ *strings.Replacer }

func (m machine) args(c corev1.Container) (args []string) {
	for _, arg := range c.Args {
		args = append(args, m.Replace(arg))
	}
	return args
}

func (m machine) await(t *testing.T, probe *corev1.Probe) {
	url := m.Replace(fmt.Sprintf("http://%s:%d%s", probe.HTTPGet.Host, probe.HTTPGet.Port.IntVal, probe.HTTPGet.Path))
	require.NoError(t, cluster.Await(clustertest.Context(t), url, func(context.Context) error {
		response, err := http.Get(url)
		if err != nil {
			return err
		}
		if response.Body.Close(); response.StatusCode != http.StatusOK {
			return fmt.Errorf("it answers %s", response.Status)
		}
		return nil
	}))
}

// issueAsKubeadm returns a directory like etcdPKI.
func issueAsKubeadm(t *testing.T, ca *certstest.CA, host string) string {
	dir, server, peer := t.TempDir(), ca.Issue(host), ca.Issue(host)
	for name, file := range map[string]string{
		"ca.crt": ca.CertFile, "server.crt": server.CertFile, "server.key": server.KeyFile, "peer.crt": peer.CertFile, "peer.key": peer.KeyFile,
	} {
		require.NoError(t, os.Symlink(file, filepath.Join(dir, name)))
	}
	return dir
}

func TestTheStaticPodsServeAnAPIServerFromTheFirstMachineOnAndPastASilentLeader(t *testing.T) {
	node, proxy := staticPod(t, "cairn.yaml"), staticPod(t, "cairn-proxy.yaml")
	binary, err := cluster.Build()
	require.NoError(t, err)
	c, ctx, ca := clustertest.Start(t, cluster.Config{EmulatorFlags: []string{"--latency=0"}}), clustertest.Context(t), certstest.NewCA(t)
	var machines []machine
	for i := range 4 { // the last is never started, and lends its ports to the proxy
		n, err := c.NewNode()
		require.NoError(t, err)
		_, port, _ := net.SplitHostPort(n.ClientAddress)
		m := machine{strings.NewReplacer("s3://my-bucket/prod?region=us-east-1", c.BucketURL(), "my-zone", fmt.Sprint("zone", i), "/var/lib/cairn", n.DataDir,
			etcdPKI, issueAsKubeadm(t, ca, n.Name), "127.0.0.1:2379", "127.0.0.2:"+port, "10.0.0.1:2379", n.ClientAddress, "10.0.0.1:2380", n.PeerAddress, "127.0.0.1:2381", n.HTTPAddress)}
		machines, n.Flags = append(machines, m), append(m.args(node)[1:], "--name", n.Name, "--memory-bytes", node.Resources.Limits.Memory().String())
	}
	nodes, spare := c.Nodes()[:3], c.Nodes()[3]
	require.NoError(t, nodes[0].Start())
	h, err := c.Head(ctx)
	require.NoError(t, err)
	first := machine{strings.NewReplacer("my-cluster-id", fmt.Sprintf("%016x", h.Cluster), etcdPKI, machines[0].Replace(etcdPKI),
		"10.0.0.1:2379", nodes[0].ClientAddress, "10.0.0.2:2379", nodes[1].ClientAddress, "10.0.0.3:2379", nodes[2].ClientAddress,
		"127.0.0.1:23790", spare.ClientAddress, "127.0.0.1:23791", spare.HTTPAddress)}
	process := exec.CommandContext(t.Context(), binary, first.args(proxy)...)
	process.Stderr = t.Output()
	require.NoError(t, process.Start())
	t.Cleanup(func() { process.Wait() })
	first.await(t, proxy.LivenessProbe)
	first.await(t, proxy.ReadinessProbe)

	var config struct {
		Etcd struct{ External struct{ Endpoints []string } }
	}
	text, err := os.ReadFile("../kubeadm/kubeadm.yaml")
	require.NoError(t, err)
	require.NoError(t, yaml.Unmarshal(text, &config))
	endpoint := first.Replace(config.Etcd.External.Endpoints[0])
	identity := ca.Client(ca.Issue("kube-apiserver-etcd-client"))
	apiServer, err := clientv3.New(clientv3.Config{Endpoints: []string{endpoint}, TLS: identity})
	require.NoError(t, err)
	defer apiServer.Close()
	requireMainJob(t, apiServer, apiServer)

	for i, n := range nodes {
		if i > 0 {
			require.NoError(t, n.Start())
		}
		machines[i].await(t, node.LivenessProbe)
		machines[i].await(t, node.ReadinessProbe)
	}
	for _, url := range []string{endpoint, "https://" + nodes[0].ClientAddress} {
		for config, admitted := range map[*tls.Config]bool{identity: true, ca.Client(): false} {
			response, err := (&http.Client{Transport: &http.Transport{TLSClientConfig: config.Clone(), DisableKeepAlives: true}}).Get(url + "/version")
			if require.Equal(t, admitted, err == nil, "%s: %v", url, err); admitted {
				response.Body.Close()
			}
		}
	}
	h, err = c.AwaitHead(ctx, "three voters", func(h head.Head) bool { return len(h.Voters) == 3 })
	require.NoError(t, err)
	require.NoError(t, c.AwaitReady(ctx))
	nodes[slices.IndexFunc(nodes, func(n *cluster.Node) bool { return n.Name == h.Holder.Name })].Pause()
	requireMainJob(t, apiServer, apiServer)
}
