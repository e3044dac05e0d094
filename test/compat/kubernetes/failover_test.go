package kubernetes

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	apiextensionsv1 "k8s.io/apiextensions-apiserver/pkg/apis/apiextensions/v1"
	"k8s.io/apiextensions-apiserver/pkg/client/clientset/clientset"
	"k8s.io/apiextensions-apiserver/test/integration/fixtures"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/dynamic"
	"k8s.io/klog/v2"

	"github.com/cairn-kv/cairn/test/cluster/clustertest"
	"github.com/cairn-kv/cairn/test/compat/target"
)

// An API server that loses its place in the store's watch ends its own clients'
// watches, and they must list again. So the test opens each watch once, and
// demands every update from it.
func TestAPIServerRidesThroughLeaderKillsWithoutListingAgain(t *testing.T) {
	const objects, watchers, kills, updatesPerPhase = 16, 8, 3, 500
	for _, flag := range []string{"--watch-cache=true", "--watch-cache=false"} {
		t.Run(flag, func(t *testing.T) {
			explainEndedWatches(t)
			cluster := target.Start(t)
			resource := startAPIServer(t, cluster, flag)
			for i := range objects {
				_, err := resource.Create(t.Context(), fixtures.NewNoxuInstance("default", fmt.Sprint("object", i)), metav1.CreateOptions{})
				require.NoError(t, err)
			}
			list, err := resource.List(t.Context(), metav1.ListOptions{})
			require.NoError(t, err)

			var followers, writers sync.WaitGroup
			var updates atomic.Int64
			var finish atomic.Bool
			ctx, cancel := context.WithTimeout(t.Context(), 3*clustertest.Patience)
			defer followers.Wait()
			defer writers.Wait()
			defer cancel()
			for range watchers {
				events, err := resource.Watch(ctx, metav1.ListOptions{ResourceVersion: list.GetResourceVersion()})
				require.NoError(t, err)
				followers.Go(func() { assert.NoError(t, follow(events, objects)) })
			}
			for _, object := range list.Items {
				writers.Go(func() { assert.NoError(t, churn(ctx, resource, object.GetName(), &updates, &finish)) })
			}
			awaitUpdates := func() {
				goal := updates.Load() + updatesPerPhase
				require.Eventually(t, func() bool { return updates.Load() >= goal }, clustertest.Patience, 10*time.Millisecond)
			}
			for range kills {
				awaitUpdates()
				killed := cluster.KillLeader()
				awaitUpdates()
				cluster.Restart(killed)
			}
			finish.Store(true)
			followers.Wait()
			writers.Wait() // an update may reach every watch before its writer has the answer
			t.Logf("%d watches each saw %d updates through %d leader kills", watchers, updates.Load(), kills)
		})
	}
}

// explainEndedWatches has a failed test show why the API server ended watches: because it lost
// its place in the store, or because it found its own client too slow.
func explainEndedWatches(t *testing.T) {
	log, err := os.Create(filepath.Join(t.TempDir(), "apiserver.log"))
	require.NoError(t, err)
	klog.LogToStderr(false)
	klog.SetOutput(log)
	require.NoError(t, new(klog.Level).Set("1"))
	t.Cleanup(func() {
		klog.SetOutput(io.Discard)
		log.Close()
		if logged, _ := os.ReadFile(log.Name()); t.Failed() {
			t.Logf("the API server logged:\n%s", bytes.Join(regexp.MustCompile(`.*(Forcing|Terminating|watch chan error).*`).FindAll(logged, 20), []byte("\n")))
		}
	})
}

// startAPIServer returns a custom resource of a new API server on the cluster.
func startAPIServer(t *testing.T, cluster target.Cluster, flags ...string) dynamic.ResourceInterface {
	t.Setenv("KUBE_INTEGRATION_ETCD_URL", strings.Join(cluster.Endpoints(), ","))
	stop, config, _, err := fixtures.StartDefaultServer(t, flags...)
	require.NoError(t, err)
	t.Cleanup(stop)
	config.QPS, config.Burst = 1000, 100
	client := dynamic.NewForConfigOrDie(config)
	definition, err := fixtures.CreateNewV1CustomResourceDefinition(
		fixtures.NewNoxuV1CustomResourceDefinition(apiextensionsv1.NamespaceScoped), clientset.NewForConfigOrDie(config), client)
	require.NoError(t, err)
	return client.Resource(fixtures.GetGroupVersionResourcesOfCustomResource(definition)[0]).Namespace("default")
}

// churn raises an object's generation again and again, and last marks it
// finished. Requests that fail, as some must when a node dies, are made anew.
func churn(ctx context.Context, resource dynamic.ResourceInterface, name string, updates *atomic.Int64, finish *atomic.Bool) error {
	for ctx.Err() == nil {
		object, err := resource.Get(ctx, name, metav1.GetOptions{})
		if err != nil {
			continue
		}
		last := finish.Load()
		object.Object["follows"], object.Object["finished"] = object.GetGeneration(), last
		if _, err := resource.Update(ctx, object, metav1.UpdateOptions{}); err != nil {
			continue
		}
		if updates.Add(1); last {
			return nil
		}
	}
	return ctx.Err()
}

// follow demands every generation of every object, until all are finished.
func follow(events watch.Interface, objects int) error {
	defer events.Stop()
	updates, finished := map[string]int64{}, map[string]bool{}
	for event := range events.ResultChan() {
		if event.Type != watch.Modified {
			return fmt.Errorf("the watch gave %s: %v", event.Type, event.Object)
		}
		object := event.Object.(*unstructured.Unstructured)
		name := object.GetName()
		if updates[name]++; object.GetGeneration() != updates[name]+1 {
			return fmt.Errorf("%s went from generation %d to %d", name, updates[name], object.GetGeneration())
		}
		if object.Object["finished"] == true {
			finished[name] = true
		}
		if len(finished) == objects {
			return nil
		}
	}
	return fmt.Errorf("the watch ended with %d of %d objects finished", len(finished), objects)
}
