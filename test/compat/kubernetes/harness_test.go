// Package kubernetes runs Kubernetes' own tests, and a real API server, on Cairn.
package kubernetes

import (
	"context"
	"errors"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/kubernetes"
	"go.uber.org/zap"
	"k8s.io/apimachinery/pkg/api/apitesting"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/runtime/serializer"
	"k8s.io/apiserver/pkg/apis/example"
	examplev1 "k8s.io/apiserver/pkg/apis/example/v1"
	"k8s.io/apiserver/pkg/storage"
	"k8s.io/apiserver/pkg/storage/cacher"
	"k8s.io/apiserver/pkg/storage/etcd3"
	suite "k8s.io/apiserver/pkg/storage/testing"
	"k8s.io/apiserver/pkg/storage/value"
	"k8s.io/utils/clock"

	"github.com/cairn-kv/cairn/test/cluster/clustertest"
	"github.com/cairn-kv/cairn/test/compat/target"
)

const (
	podsPrefix  = "/pods/"
	valuePrefix = "test!" // what the suite expects its transformer to put before each value
)

var pods = schema.GroupResource{Resource: "pods"}

func newPod() runtime.Object     { return &example.Pod{} }
func newPodList() runtime.Object { return &example.PodList{} }

// A harness is Kubernetes' etcd3 store on a fresh cluster, with the hooks that
// the storage suite asks for.
type harness struct {
	storage.Interface
	client      *clientv3.Client
	reads       *suite.KVRecorder
	lists       *suite.KubernetesRecorder
	codec       *breakableCodec
	prefixer    *suite.PrefixTransformer
	transformer swappableTransformer
}

func newHarness(t *testing.T) *harness {
	cluster := target.Start(t, "--watch-progress-notify-interval", "1s")
	client, err := kubernetes.New(clientv3.Config{Endpoints: cluster.Endpoints(), Logger: zap.NewNop(), DialOptions: target.DialOptions()})
	require.NoError(t, err)
	t.Cleanup(func() { client.Close() })

	scheme := runtime.NewScheme()
	metav1.AddToGroupVersion(scheme, metav1.SchemeGroupVersion)
	require.NoError(t, errors.Join(example.AddToScheme(scheme), examplev1.AddToScheme(scheme)))
	h := &harness{
		client:   client.Client,
		lists:    suite.NewKubernetesRecorder(client.Kubernetes),
		codec:    &breakableCodec{Codec: apitesting.TestCodec(serializer.NewCodecFactory(scheme), examplev1.SchemeGroupVersion)},
		prefixer: suite.NewPrefixTransformer([]byte(valuePrefix), false),
	}
	h.reads = suite.NewKVRecorder(client.KV, h.lists)
	client.KV, client.Kubernetes = h.reads, h.lists
	h.transformer.swap(h.prefixer)

	compactor := etcd3.NewCompactor(client.Client, 0, clock.RealClock{}, nil)
	t.Cleanup(compactor.Stop)
	leases := etcd3.NewDefaultLeaseManagerConfig()
	leases.ReuseDurationSeconds = 1 // it is added to each TTL, and the suite waits for those
	versioner := storage.APIObjectVersioner{}
	store, err := etcd3.New(client, compactor, h.codec, newPod, newPodList, "", podsPrefix, pods,
		&h.transformer, leases, etcd3.NewDefaultDecoder(h.codec, versioner), versioner)
	require.NoError(t, err)
	t.Cleanup(store.Close)
	h.Interface = store
	return h
}

// cached returns the store behind the API server's watch cache.
func (h *harness) cached(t *testing.T) storage.Interface {
	cache, err := cacher.NewCacherFromConfig(cacher.Config{
		Storage: h.Interface, Versioner: h.Versioner(), GroupResource: pods, ResourcePrefix: podsPrefix,
		EventsHistoryWindow: cacher.DefaultEventFreshDuration, Codec: h.codec, Clock: clock.RealClock{},
		NewFunc: newPod, NewListFunc: newPodList, GetAttrsFunc: storage.DefaultNamespaceScopedAttr,
		KeyFunc: func(pod runtime.Object) (string, error) { return storage.NamespaceKeyFunc(podsPrefix, pod) },
	})
	require.NoError(t, err)
	t.Cleanup(cache.Stop)
	require.NoError(t, cache.Wait(t.Context()))
	delegator := cacher.NewCacheDelegator(cache, h.Interface)
	t.Cleanup(delegator.Stop)
	return delegator
}

// UpdateTransformer implements suite.InterfaceWithTransformerOverride.
func (h *harness) UpdateTransformer(modify suite.TransformerModifier) (undo func()) {
	return h.transformer.swap(modify(*h.transformer.Load()))
}

// UpdatePrefixTransformer implements suite.InterfaceWithPrefixTransformer.
func (h *harness) UpdatePrefixTransformer(modify suite.PrefixTransformerModifier) (undo func()) {
	prefixer := *h.prefixer
	return h.transformer.swap(modify(&prefixer))
}

// checkStored is a suite.KeyValidation: what only a response carries must not be stored.
func (h *harness) checkStored(ctx context.Context, t *testing.T, key string) {
	stored, err := h.client.Get(ctx, key)
	require.NoError(t, err)
	require.Len(t, stored.Kvs, 1)
	object, err := runtime.Decode(h.codec, stored.Kvs[0].Value[len(valuePrefix):])
	require.NoError(t, err)
	require.Empty(t, object.(*example.Pod).ResourceVersion)
	require.Empty(t, object.(*example.Pod).GetSelfLink())
}

// checkReads is a suite.CallsValidation. The store doubles its page size for as
// long as a filter leaves its pages short.
func (h *harness) checkReads(t *testing.T, pageSize, objects uint64) {
	const pageSizeMax = 10_000
	require.Equal(t, objects, h.prefixer.GetReadsAndReset(), "objects decoded")
	requests := uint64(1)
	for seen := uint64(1); pageSize > 0 && seen < objects; requests++ {
		pageSize = min(2*pageSize, pageSizeMax)
		seen += pageSize
	}
	require.Equal(t, requests, h.reads.GetReadsAndReset()+h.reads.GetStreamReadsAndReset(), "requests")
}

// compact is a suite.Compaction. It returns once the store has noticed.
func (h *harness) compact(ctx context.Context, t *testing.T, resourceVersion string) {
	revision, err := strconv.ParseInt(resourceVersion, 10, 64)
	require.NoError(t, err)
	// Compaction is a compare-and-set on a counter; a miss tells its value.
	counter, _, compacted, err := etcd3.Compact(ctx, h.client, 0, revision)
	if err == nil && compacted != revision {
		_, _, _, err = etcd3.Compact(ctx, h.client, counter, revision)
	}
	require.NoError(t, err)
	require.Eventually(t, func() bool { return h.CompactRevision() == revision }, clustertest.Patience, 10*time.Millisecond)
}

// advance is a suite.IncreaseRVFunc.
func (h *harness) advance(ctx context.Context, t *testing.T) int64 {
	put, err := h.client.Put(ctx, "elsewhere", "")
	require.NoError(t, err)
	return put.Header.Revision
}

// podKeys lists the keys for the store's size estimate.
func (h *harness) podKeys(ctx context.Context) (keys []string, err error) {
	list, err := h.client.Get(ctx, podsPrefix, clientv3.WithPrefix(), clientv3.WithKeysOnly())
	if err != nil {
		return nil, err
	}
	for _, kv := range list.Kvs {
		keys = append(keys, string(kv.Key))
	}
	return keys, nil
}

// corruption returns the store's error for a corrupt object. Its type is not
// exported, so the only way to one is to fail a transformation.
func corruption() error {
	transformer := etcd3.WithCorruptObjErrorHandlingTransformer(suite.NewPrefixTransformer([]byte(valuePrefix), false))
	_, _, err := transformer.TransformFromStorage(context.Background(), []byte("garbage"), value.DefaultContext("key"))
	return err
}

type swappableTransformer struct {
	atomic.Pointer[value.Transformer]
}

func (s *swappableTransformer) swap(next value.Transformer) (undo func()) {
	previous := s.Swap(&next)
	return func() { s.Store(previous) }
}

func (s *swappableTransformer) TransformFromStorage(ctx context.Context, data []byte, c value.Context) ([]byte, bool, error) {
	return (*s.Load()).TransformFromStorage(ctx, data, c)
}

func (s *swappableTransformer) TransformToStorage(ctx context.Context, data []byte, c value.Context) ([]byte, error) {
	return (*s.Load()).TransformToStorage(ctx, data, c)
}

type breakableCodec struct {
	runtime.Codec
	broken atomic.Bool
}

func (c *breakableCodec) Decode(data []byte, kind *schema.GroupVersionKind, into runtime.Object) (runtime.Object, *schema.GroupVersionKind, error) {
	if c.broken.Load() {
		return nil, nil, errors.New("the codec is broken")
	}
	return c.Codec.Decode(data, kind, into)
}
