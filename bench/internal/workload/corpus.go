package workload

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strconv"
)

// The kinds of values.
const (
	Text       = "text"       // like JSON, but for one key in noiseEvery
	Kubernetes = "kubernetes" // pieces of made-up pods
	Random     = "random"
)

// The corpus is far larger than a compressor's window, so that two keys'
// values rarely share text by accident.
const corpusBytesMax = 64 << 20

// A corpus is what values are cut from.
type corpus struct {
	text  []byte
	noise []byte // for one key in noiseEvery
}

// WithValues returns the same keys, with values of that kind.
func (f Fleet) WithValues(kind string) *Fleet {
	size, random := len(f.corpus.text), rand.New(rand.NewPCG(2, 2))
	switch kind {
	case Kubernetes:
		f.corpus.text = pods(size, random)
		f.corpus.noise = f.corpus.text
	case Random:
		f.corpus.text = noise(size, random)
	}
	return &f
}

func newCorpus(fleetBytes int64, random *rand.Rand) corpus {
	size := int(min(max(fleetBytes, 8*taskBytesMax), corpusBytesMax))
	return corpus{text(size, random), noise(size/4, random)}
}

// text compresses about fourfold.
func text(size int, random *rand.Rand) (b []byte) {
	fields := []string{
		`"name":"worker-`, `"image":"registry.example/batch/runner:v`, `"cpuMillis":"`, `"memoryBytes":"`,
		`"phase":"Running","restartCount":"`, `"lastTransitionTime":"2025-03-14T09:`, `"mountPath":"/var/lib/task/`,
		`"protocol":"TCP","containerPort":"`, `"owner":"team-`, `"priorityClass":"production-`,
		`"type":"Ready","status":"True","generation":"`, `"uid":"`,
	}
	for len(b) < size {
		b = append(b, fields[random.IntN(len(fields))]...)
		b = append(strconv.AppendUint(b, random.Uint64N(1<<(28+random.IntN(36))), 16), `",`...)
	}
	return b
}

func noise(size int, random *rand.Rand) (b []byte) {
	for len(b) < size {
		b = binary.LittleEndian.AppendUint64(b, random.Uint64())
	}
	return b
}

// pods, like real ones, repeat little of themselves and much of each other.
func pods(size int, random *rand.Rand) (b []byte) {
	const apps = 500
	const ownBytes = 200 // of noise in each, so that s2 shrinks a value about as much as it does a real pod
	digest := func(r *rand.Rand) string { return fmt.Sprintf("%x", noise(32, r)) }
	for len(b) < size {
		app := random.Uint64N(apps)
		name, image := fmt.Sprintf("service-%d", app), digest(rand.New(rand.NewPCG(app, 0)))
		when := fmt.Sprintf("2025-03-%02dT%02d:%02d:%02dZ", 1+random.IntN(28), random.IntN(24), random.IntN(60), random.IntN(60))
		b = fmt.Appendf(b, podStart, name, random.Uint32(), digest(random)[:32], when, image, random.IntN(12_000))
		for _, condition := range []string{"PodReadyToStartContainers", "Initialized", "Ready", "ContainersReady", "PodScheduled"} {
			b = fmt.Appendf(b, `{"type":%q,"status":"True","lastProbeTime":null,"lastTransitionTime":%q},`, condition, when)
		}
		b = fmt.Appendf(b, `{"type":"Attested","status":"True","message":"%x"}`, noise(ownBytes, random))
		b = fmt.Appendf(b, podEnd, name, random.IntN(256), random.IntN(256), when, image, digest(random))
	}
	return b
}

const podStart = `{"kind":"Pod","apiVersion":"v1","metadata":{"name":"%[1]s-%[2]x","generateName":"%[1]s-","namespace":"production",` +
	`"uid":"%[3]s","creationTimestamp":"%[4]s","labels":{"app.kubernetes.io/name":"%[1]s","pod-template-hash":"%.10[5]s"},` +
	`"ownerReferences":[{"apiVersion":"apps/v1","kind":"ReplicaSet","name":"%[1]s","controller":true,"blockOwnerDeletion":true}],` +
	`"managedFields":[{"manager":"kube-controller-manager","operation":"Update","apiVersion":"v1","time":"%[4]s","fieldsType":"FieldsV1",` +
	`"fieldsV1":{"f:metadata":{"f:generateName":{},"f:labels":{".":{},"f:app.kubernetes.io/name":{},"f:pod-template-hash":{}}},` +
	`"f:spec":{"f:containers":{"k:{\"name\":\"%[1]s\"}":{".":{},"f:env":{},"f:image":{},"f:imagePullPolicy":{},"f:name":{},"f:ports":{},` +
	`"f:resources":{".":{},"f:limits":{".":{},"f:memory":{}},"f:requests":{".":{},"f:cpu":{},"f:memory":{}}},"f:terminationMessagePath":{}}},` +
	`"f:dnsPolicy":{},"f:restartPolicy":{},"f:schedulerName":{},"f:terminationGracePeriodSeconds":{}}}}]},` +
	`"spec":{"volumes":[{"name":"kube-api-access-%.5[3]s","projected":{"sources":[{"serviceAccountToken":{"expirationSeconds":3607,"path":"token"}},` +
	`{"configMap":{"name":"kube-root-ca.crt","items":[{"key":"ca.crt","path":"ca.crt"}]}}],"defaultMode":420}}],` +
	`"containers":[{"name":"%[1]s","image":"registry.example/%[1]s@sha256:%[5]s","ports":[{"name":"http","containerPort":8080,"protocol":"TCP"}],` +
	`"env":[{"name":"POD_NAME","valueFrom":{"fieldRef":{"apiVersion":"v1","fieldPath":"metadata.name"}}},{"name":"LOG_LEVEL","value":"info"}],` +
	`"resources":{"limits":{"memory":"512Mi"},"requests":{"cpu":"250m","memory":"256Mi"}},` +
	`"volumeMounts":[{"name":"kube-api-access-%.5[3]s","readOnly":true,"mountPath":"/var/run/secrets/kubernetes.io/serviceaccount"}],` +
	`"terminationMessagePath":"/dev/termination-log","imagePullPolicy":"IfNotPresent"}],"restartPolicy":"Always","terminationGracePeriodSeconds":30,` +
	`"dnsPolicy":"ClusterFirst","nodeName":"node-%[6]d","schedulerName":"default-scheduler",` +
	`"tolerations":[{"key":"node.kubernetes.io/not-ready","operator":"Exists","effect":"NoExecute","tolerationSeconds":300},` +
	`{"key":"node.kubernetes.io/unreachable","operator":"Exists","effect":"NoExecute","tolerationSeconds":300}]},"status":{"phase":"Running","conditions":[`

const podEnd = `],"podIP":"10.8.%[2]d.%[3]d","podIPs":[{"ip":"10.8.%[2]d.%[3]d"}],"startTime":"%[4]s","containerStatuses":[{"name":"%[1]s",` +
	`"state":{"running":{"startedAt":"%[4]s"}},"lastState":{},"ready":true,"restartCount":0,"imageID":"registry.example/%[1]s@sha256:%[5]s",` +
	`"containerID":"containerd://%[6]s","started":true}],"qosClass":"Burstable"}}`
