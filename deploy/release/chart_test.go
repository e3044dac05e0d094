package main

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	appsv1 "k8s.io/api/apps/v1"
	batchv1 "k8s.io/api/batch/v1"
	corev1 "k8s.io/api/core/v1"
	policyv1 "k8s.io/api/policy/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/serializer"
	"k8s.io/client-go/kubernetes/scheme"
	"sigs.k8s.io/yaml"
)

const chart = "../helm/cairn"

// least are the settings without which the chart refuses to render.
var least = []string{"--set-string=bucket=s3://b/prod?region=us-east-1&x=y", "--set=tls.secretName=mine"}

var everything = []string{
	"--set=bucket=azblob://c/prod,nodes=7,voters=5,tls.issuerRef.name=ca,tls.clientCertificates=false,cpu=2,storage.className=fast",
	"--set=zones.onePerMachine=false,image.pullSecrets={pull},envFrom[0].secretRef.name=keys,env[0].name=A,env[0].value=b,args={--retention=24h}",
	"--set=monitoring.podMonitor=true,monitoring.alerts=true,monitoring.dashboard=true,monitoring.labels.release=stack,tolerations[0].key=k",
	`--set-string=podLabels.azure\.workload\.identity/use=true,serviceAccount.annotations.azure\.workload\.identity/client-id=1,nodeSelector.a=b`,
}

// helm returns what Helm printed, or its complaint as an error. It is given no cluster to talk to.
func helm(t *testing.T, args ...string) (output []byte, complaint string, err error) {
	cmd := exec.Command("go", append([]string{"tool", "helm"}, args...)...)
	var stderr bytes.Buffer
	cmd.Env, cmd.Stderr = append(os.Environ(), "KUBECONFIG="+filepath.Join(t.TempDir(), "none")), &stderr
	output, err = cmd.Output()
	return output, stderr.String(), err
}

// render decodes a chart's objects, strictly if Kubernetes itself has their types.
func render(t *testing.T, chart string, args ...string) []runtime.Object {
	output, complaint, err := helm(t, append([]string{"template", "prod", chart, "--namespace=space"}, args...)...)
	require.NoError(t, err, complaint)
	return decode(t, output)
}

func decode(t *testing.T, output []byte) (objects []runtime.Object) {
	strict := serializer.NewCodecFactory(scheme.Scheme, serializer.EnableStrict).UniversalDeserializer()
	for _, document := range bytes.Split(append([]byte("\n"), output...), []byte("\n---\n"))[1:] {
		object, _, err := strict.Decode(document, nil, nil)
		if runtime.IsNotRegisteredError(err) {
			custom := new(unstructured.Unstructured)
			object, err = custom, yaml.UnmarshalStrict(document, &custom.Object)
		}
		require.NoError(t, err, "%s", document)
		objects = append(objects, object)
	}
	return objects
}

func find[T runtime.Object](objects []runtime.Object) (found T) {
	for _, o := range objects {
		if o, ok := o.(T); ok {
			found = o
		}
	}
	return found
}

func TestTheChartLintsAndItsObjectsFitTogether(t *testing.T) {
	for _, args := range [][]string{least, everything} {
		output, complaint, err := helm(t, append([]string{"lint", "--strict", chart}, args...)...)
		require.NoError(t, err, "%s%s", output, complaint)
		objects := render(t, chart, args...)
		nodes, job, service := find[*appsv1.StatefulSet](objects), find[*batchv1.Job](objects), find[*corev1.Service](objects)
		for _, selector := range []map[string]string{nodes.Spec.Selector.MatchLabels, service.Spec.Selector, find[*policyv1.PodDisruptionBudget](objects).Spec.Selector.MatchLabels} {
			require.True(t, labels.SelectorFromSet(selector).Matches(labels.Set(nodes.Spec.Template.Labels)))
			require.False(t, labels.SelectorFromSet(selector).Matches(labels.Set(job.Spec.Template.Labels)))
		}
		require.Equal(t, service.Name, nodes.Spec.ServiceName)
		require.True(t, service.Spec.PublishNotReadyAddresses)
		for _, pod := range []corev1.PodSpec{nodes.Spec.Template.Spec, job.Spec.Template.Spec} {
			require.Equal(t, find[*corev1.ServiceAccount](objects).Name, pod.ServiceAccountName)
		}
		node := nodes.Spec.Template.Spec.Containers[0]
		require.Equal(t, []string{"init", node.Args[1]}, job.Spec.Template.Spec.Containers[0].Args)
		require.Equal(t, "/livez /readyz", node.LivenessProbe.HTTPGet.Path+" "+node.ReadinessProbe.HTTPGet.Path)
	}
}

func TestTheCloudsIdentityAndTheMonitoringAreRendered(t *testing.T) {
	objects := render(t, chart, everything...)
	require.Equal(t, "1", find[*corev1.ServiceAccount](objects).Annotations["azure.workload.identity/client-id"])
	require.Equal(t, "true", find[*batchv1.Job](objects).Spec.Template.Labels["azure.workload.identity/use"])
	dashboard, err := os.ReadFile("../grafana/dashboard.json")
	require.NoError(t, err)
	require.Equal(t, string(dashboard), find[*corev1.ConfigMap](objects).Data["cairn.json"])
	specs := map[string]map[string]any{}
	for _, o := range objects {
		if custom, ok := o.(*unstructured.Unstructured); ok {
			specs[custom.GetKind()] = custom.Object["spec"].(map[string]any)
		}
	}
	require.NotEmpty(t, specs["PrometheusRule"]["groups"])
	require.NotEmpty(t, specs["PodMonitor"]["podMetricsEndpoints"])
	require.Equal(t, find[*appsv1.StatefulSet](objects).Spec.Template.Spec.Volumes[0].Secret.SecretName, specs["Certificate"]["secretName"])
}

func TestTheNodesAndTheFirstInstallGetTheEncryptionKey(t *testing.T) {
	for _, tls := range []string{"tls.insecure=true", "tls.secretName=mine"} {
		objects := render(t, chart, "--set=bucket=s3://b/p,encryption.secretName=hidden,"+tls)
		for _, pod := range []corev1.PodSpec{find[*appsv1.StatefulSet](objects).Spec.Template.Spec, find[*batchv1.Job](objects).Spec.Template.Spec} {
			c := pod.Containers[0]
			mount, volume := c.VolumeMounts[len(c.VolumeMounts)-1], pod.Volumes[len(pod.Volumes)-1]
			require.Contains(t, c.Args, "--encryption-key-file="+mount.MountPath+"/keys")
			require.Equal(t, mount.Name+" hidden", volume.Name+" "+volume.Secret.SecretName)
		}
	}
}

func TestLightNodesAreASetOfTheirOwn(t *testing.T) {
	objects := render(t, chart, append(slices.Clone(everything), "--set=light.nodes=6")...)
	full, light := find[*appsv1.StatefulSet](render(t, chart, everything...)), find[*appsv1.StatefulSet](objects)
	require.Contains(t, objects, full)
	service, pod := find[*corev1.Service](objects), light.Spec.Template
	for _, selector := range []map[string]string{light.Spec.Selector.MatchLabels, service.Spec.Selector, find[*policyv1.PodDisruptionBudget](objects).Spec.Selector.MatchLabels} {
		require.True(t, labels.SelectorFromSet(selector).Matches(labels.Set(pod.Labels)))
		require.False(t, labels.SelectorFromSet(selector).Matches(labels.Set(full.Spec.Template.Labels)))
	}
	require.False(t, labels.SelectorFromSet(full.Spec.Selector.MatchLabels).Matches(labels.Set(pod.Labels)))
	require.Equal(t, "6 10Gi prod-cairn-light", fmt.Sprint(*light.Spec.Replicas, " ", light.Spec.VolumeClaimTemplates[0].Spec.Resources.Requests.Storage(), " ", light.Spec.ServiceName))
	require.Equal(t, service.Name, light.Spec.ServiceName)
	require.Subset(t, pod.Spec.Containers[0].Args, []string{"--light", "--client-advertise=https://$(POD_NAME).prod-cairn-light.space.svc:2379"})
	require.NotContains(t, full.Spec.Template.Spec.Containers[0].Args, "--light")
	require.Equal(t, full.Spec.Template.Spec.Volumes, pod.Spec.Volumes)
	require.Equal(t, full.Spec.Template.Spec.ServiceAccountName, pod.Spec.ServiceAccountName)
	require.True(t, slices.ContainsFunc(objects, func(o runtime.Object) bool {
		custom, ok := o.(*unstructured.Unstructured)
		return ok && custom.GetKind() == "Certificate" && strings.Contains(fmt.Sprint(custom.Object), "*.prod-cairn-light.space.svc")
	}), "the certificate")
}

func TestOnlyTheFirstInstallMakesACluster(t *testing.T) {
	for _, arg := range []string{"--is-upgrade", "--set=init=false"} {
		require.Nil(t, find[*batchv1.Job](render(t, chart, append(slices.Clone(least), arg)...)), arg)
	}
}

func TestBadValuesAreRefusedWithTheirCause(t *testing.T) {
	for values, cause := range map[string]string{
		"tls.insecure=true":                                       "set bucket",
		"tls.insecure=true,bucket=file:///data":                   "set bucket",
		"bucket=s3://b/p":                                         "exactly one of",
		"bucket=s3://b/p,tls.insecure=true,tls.secretName=s":      "exactly one of",
		"bucket=s3://b/p,tls.insecure=true,replicas=5":            "replicas",
		"bucket=s3://b/p,tls.insecure=true,memory=12GB":           "memory",
		"bucket=s3://b/p,tls.insecure=true,nodes=2,light.nodes=3": "at least voters",
	} {
		if _, complaint, err := helm(t, "template", chart, "--set="+values); err == nil || !strings.Contains(complaint, cause) {
			t.Errorf("%s gave %v: %s", values, err, complaint)
		}
	}
}

// manifest returns the objects of one of the files in deploy/.
func manifest(t *testing.T, name string) []runtime.Object {
	text, err := os.ReadFile("../" + name)
	require.NoError(t, err)
	return decode(t, append([]byte("---\n"), text...))
}

func TestEveryNodesPodHasRoomForTemporaryFiles(t *testing.T) {
	for name, pod := range map[string]corev1.PodSpec{
		"chart":    find[*appsv1.StatefulSet](render(t, chart, least...)).Spec.Template.Spec,
		"manifest": find[*appsv1.StatefulSet](manifest(t, "kubernetes/cairn.yaml")).Spec.Template.Spec,
		"kubeadm":  find[*corev1.Pod](manifest(t, "kubeadm/cairn.yaml")).Spec,
	} {
		require.True(t, slices.ContainsFunc(pod.Containers[0].VolumeMounts, func(m corev1.VolumeMount) bool {
			return m.MountPath == "/tmp" && !m.ReadOnly && slices.ContainsFunc(pod.Volumes, func(v corev1.Volume) bool { return v.Name == m.Name && v.EmptyDir != nil })
		}), name)
	}
}

// kubernetesWith returns enough of an API server for Helm to look up the chart's StatefulSet.
func kubernetesWith(statefulSet string) *httptest.Server {
	resources := func(groupVersion string, kinds ...string) string {
		for i, kind := range kinds {
			kinds[i] = fmt.Sprintf(`{"name": "%ss", "kind": %q, "namespaced": true}`, strings.ToLower(kind), kind)
		}
		return fmt.Sprintf(`{"groupVersion": %q, "resources": [%s]}`, groupVersion, strings.Join(kinds, ","))
	}
	answers := map[string]string{
		"/version": `{"major": "1", "minor": "34", "gitVersion": "v1.34.0"}`,
		"/api":     `{"versions": ["v1"]}`,
		"/apis": `{"groups": [{"name": "apps", "versions": [{"groupVersion": "apps/v1", "version": "v1"}]},
			{"name": "policy", "versions": [{"groupVersion": "policy/v1", "version": "v1"}]}]}`,
		"/api/v1":         resources("v1", "Service", "ServiceAccount"),
		"/apis/policy/v1": resources("policy/v1", "PodDisruptionBudget"),
		"/apis/apps/v1":   resources("apps/v1", "StatefulSet"),

		"/apis/apps/v1/namespaces/space/statefulsets/prod-cairn": statefulSet,
	}
	return httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		if answers[r.URL.Path] == "" {
			w.WriteHeader(http.StatusNotFound)
		}
		io.WriteString(w, answers[r.URL.Path])
	}))
}

// Kubernetes fills in rollingUpdate, keeps it through an apply that leaves it out, and then refuses OnDelete.
func TestOnDeleteRemovesTheSettingsOfARollingUpdate(t *testing.T) {
	plain, err := os.ReadFile("../kubernetes/cairn.yaml")
	require.NoError(t, err)
	rendered, complaint, err := helm(t, append([]string{"template", "prod", chart, "--set=updateStrategy=OnDelete"}, least...)...)
	require.NoError(t, err, complaint)
	for name, text := range map[string][]byte{"manifest": plain, "chart": rendered} {
		require.True(t, bytes.Contains(text, []byte("rollingUpdate: null")), name)
	}
}

func TestNoChangeStopsAPodWhileAnotherIsNotReady(t *testing.T) {
	require.Equal(t, appsv1.OnDeleteStatefulSetStrategyType, find[*appsv1.StatefulSet](manifest(t, "kubernetes/cairn.yaml")).Spec.UpdateStrategy.Type)
	for _, c := range []struct {
		status, set string
		refused     bool
	}{
		{`{"replicas": 3, "readyReplicas": 3}`, "nodes=3", false},
		{`{"replicas": 0}`, "nodes=3", false},
		{`{"replicas": 3}`, "nodes=3", true},
		{`{"replicas": 3, "readyReplicas": 2}`, "nodes=3", true},
		{`{"replicas": 3}`, "upgradeWhileNotReady=1", false},
		{`{"replicas": 3}`, "upgradeWhileNotReady=7", true}, // which was for another upgrade
		{`{"replicas": 3}`, "updateStrategy=OnDelete", false},
		{`{"replicas": 3}`, "updateStrategy=null", true}, // as with --reuse-values from a chart that lacked it
	} {
		api := kubernetesWith(`{"apiVersion": "apps/v1", "kind": "StatefulSet", "status": ` + c.status + `}`)
		defer api.Close()
		_, complaint, err := helm(t, append([]string{"template", "prod", chart, "--namespace=space", "--is-upgrade", "--dry-run=server", "--disable-openapi-validation",
			"--kube-apiserver=" + api.URL, "--set=" + c.set}, least...)...)
		require.Equal(t, c.refused, err != nil, "%v: %s", c, complaint)
		require.Equal(t, c.refused, strings.Contains(complaint, "pods are ready"), "%v: %s", c, complaint)
	}
}
