package kubernetes

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"k8s.io/apiserver/pkg/features"
	"k8s.io/apiserver/pkg/storage"
	"k8s.io/apiserver/pkg/storage/etcd3"
	storagefeature "k8s.io/apiserver/pkg/storage/feature"
	suite "k8s.io/apiserver/pkg/storage/testing"
	"k8s.io/apiserver/pkg/util/feature"
	"k8s.io/component-base/featuregate"
	gatetesting "k8s.io/component-base/featuregate/testing"
)

// A storageTest calls one function of Kubernetes' storage suite.
type storageTest struct {
	name string // the function's, then perhaps a slash and a variant
	run  func(context.Context, *testing.T, *harness)
	// gates, if not nil, are the feature gates to set. They are global, so the
	// test runs alone.
	gates gates
}

type gates map[featuregate.Feature]bool

var (
	setsOwnGates = gates{}
	// These have a second or three to do their work in, so they must not queue
	// behind other tests.
	timed         = gates{}
	noRangeStream = gates{features.EtcdRangeStream: false}
	// This feature's watch on the compaction key adds a read to those counted.
	noStrayReads = gates{features.ListFromCacheSnapshot: false}
)

// plain adapts a function that needs nothing but some view of the store.
func plain[T, Store any](run func(context.Context, T, Store)) func(context.Context, *testing.T, *harness) {
	return func(ctx context.Context, t *testing.T, h *harness) { run(ctx, any(t).(T), any(h).(Store)) }
}

var storageTests = []storageTest{
	{"RunTestCreateWithTTL", plain(suite.RunTestCreateWithTTL), nil},
	{"RunTestCreateWithKeyExist", plain(suite.RunTestCreateWithKeyExist), nil},
	{"RunTestGet", plain(suite.RunTestGet), timed},
	{"RunTestUnconditionalDelete", plain(suite.RunTestUnconditionalDelete), nil},
	{"RunTestConditionalDelete", plain(suite.RunTestConditionalDelete), nil},
	{"RunTestDeleteWithSuggestion", plain(suite.RunTestDeleteWithSuggestion), nil},
	{"RunTestDeleteWithSuggestionAndConflict", plain(suite.RunTestDeleteWithSuggestionAndConflict), nil},
	{"RunTestDeleteWithConflict", plain(suite.RunTestDeleteWithConflict), nil},
	{"RunTestDeleteWithSuggestionOfDeletedObject", plain(suite.RunTestDeleteWithSuggestionOfDeletedObject), nil},
	{"RunTestValidateDeletionWithSuggestion", plain(suite.RunTestValidateDeletionWithSuggestion), nil},
	{"RunTestValidateDeletionWithOnlySuggestionValid", plain(suite.RunTestValidateDeletionWithOnlySuggestionValid), nil},
	{"RunTestPreconditionalDeleteWithSuggestion", plain(suite.RunTestPreconditionalDeleteWithSuggestion), nil},
	{"RunTestPreconditionalDeleteWithOnlySuggestionPass", plain(suite.RunTestPreconditionalDeleteWithOnlySuggestionPass), nil},
	{"RunTestDeleteWithSuggestionAndMissingExpectedTransformOrDecodeError", plain(suite.RunTestDeleteWithSuggestionAndMissingExpectedTransformOrDecodeError), nil},
	{"RunTestGetListRecursivePrefix", plain(suite.RunTestGetListRecursivePrefix), nil},
	{"RunTestListResourceVersionMatch", plain(suite.RunTestListResourceVersionMatch), nil},
	{"RunTestGuaranteedUpdateWithTTL", plain(suite.RunTestGuaranteedUpdateWithTTL), nil},
	{"RunTestGuaranteedUpdateChecksStoredData", plain(suite.RunTestGuaranteedUpdateChecksStoredData), nil},
	{"RunTestGuaranteedUpdateWithConflict", plain(suite.RunTestGuaranteedUpdateWithConflict), nil},
	{"RunTestGuaranteedUpdateWithSuggestionAndConflict", plain(suite.RunTestGuaranteedUpdateWithSuggestionAndConflict), nil},
	{"RunTestTransformationFailure", plain(suite.RunTestTransformationFailure), nil},
	{"RunTestListPaging", plain(suite.RunTestListPaging), nil},
	{"RunTestNamespaceScopedList", plain(suite.RunTestNamespaceScopedList), nil},
	{"RunTestKeySchema", plain(suite.RunTestKeySchema), nil},
	{"RunTestWatch", plain(suite.RunTestWatch), nil},
	{"RunTestDeleteTriggerWatch", plain(suite.RunTestDeleteTriggerWatch), nil},
	{"RunTestWatchFromNonZero", plain(suite.RunTestWatchFromNonZero), nil},
	{"RunTestDelayedWatchDelivery", plain(suite.RunTestDelayedWatchDelivery), nil},
	{"RunTestWatchError", plain(suite.RunTestWatchError), nil},
	{"RunTestWatchContextCancel", plain(suite.RunTestWatchContextCancel), nil},
	{"RunTestWatcherTimeout", plain(suite.RunTestWatcherTimeout), nil},
	{"RunTestWatchDeleteEventObjectHaveLatestRV", plain(suite.RunTestWatchDeleteEventObjectHaveLatestRV), nil},
	{"RunTestWatchInitializationSignal", plain(suite.RunTestWatchInitializationSignal), nil},
	{"RunTestClusterScopedWatch", plain(suite.RunTestClusterScopedWatch), nil},
	{"RunTestNamespaceScopedWatch", plain(suite.RunTestNamespaceScopedWatch), nil},
	{"RunSendInitialEventsBackwardCompatibility", plain(suite.RunSendInitialEventsBackwardCompatibility), nil},
	{"RunWatchErrorIsBlockingFurtherEvents", plain(suite.RunWatchErrorIsBlockingFurtherEvents), nil},

	{"RunWatchSemantics", plain(suite.RunWatchSemantics), setsOwnGates},
	{"RunWatchSemanticInitialEventsExtended", plain(suite.RunWatchSemanticInitialEventsExtended), setsOwnGates},
	{"RunWatchListMatchSingle", plain(suite.RunWatchListMatchSingle), setsOwnGates},
	{"RunWatchSemantics/paged", plain(suite.RunWatchSemantics), noRangeStream},

	{"RunTestCreate", func(ctx context.Context, t *testing.T, h *harness) {
		suite.RunTestCreate(ctx, t, h, h.checkStored)
	}, nil},
	{"RunTestGuaranteedUpdate", func(ctx context.Context, t *testing.T, h *harness) {
		suite.RunTestGuaranteedUpdate(ctx, t, h, h.checkStored)
	}, nil},
	{"RunTestDeleteWithConflictAndMissingExpectedTransformOrDecodeError", func(ctx context.Context, t *testing.T, h *harness) {
		suite.RunTestDeleteWithConflictAndMissingExpectedTransformOrDecodeError(ctx, t, h, h.codec.broken.Store)
	}, nil},
	{"RunTestDeleteExpectedTransformOrDecodeError", func(ctx context.Context, t *testing.T, h *harness) {
		suite.RunTestDeleteExpectedTransformOrDecodeError(ctx, t, h, h.codec.broken.Store)
	}, nil},
	{"RunTestList", func(ctx context.Context, t *testing.T, h *harness) {
		suite.RunTestList(ctx, t, h, h.compact, false, h.lists)
		require.NotZero(t, h.reads.GetStreamReadsAndReset(), "no list used RangeStream")
		require.True(t, storagefeature.DefaultFeatureSupportChecker.Supports(storage.RangeStream), "lists fell back from RangeStream")
	}, nil},
	{"RunTestList/paged", func(ctx context.Context, t *testing.T, h *harness) {
		suite.RunTestList(ctx, t, h, h.compact, false, h.lists)
	}, noRangeStream},
	{"RunTestConsistentList", func(ctx context.Context, t *testing.T, h *harness) {
		suite.RunTestConsistentList(ctx, t, h, h.advance, false, true, false)
	}, nil},
	{"RunTestConsistentList/paged", func(ctx context.Context, t *testing.T, h *harness) {
		suite.RunTestConsistentList(ctx, t, h, h.advance, false, true, false)
	}, noRangeStream},
	{"RunTestGetListNonRecursive", func(ctx context.Context, t *testing.T, h *harness) {
		suite.RunTestGetListNonRecursive(ctx, t, h.advance, h)
	}, nil},
	{"RunTestGetListWithErrorAggregation", func(ctx context.Context, t *testing.T, h *harness) {
		h.Interface = etcd3.NewStoreWithUnsafeCorruptObjectDeletion(h.Interface, pods)
		suite.RunTestGetListWithErrorAggregation(ctx, t, h, corruption())
	}, nil},
	{"RunTestGetListWithoutErrorAggregation", func(ctx context.Context, t *testing.T, h *harness) {
		suite.RunTestGetListWithoutErrorAggregation(ctx, t, h, corruption())
	}, gates{features.AllowUnsafeMalformedObjectDeletion: false}},
	{"RunTestListContinuation", func(ctx context.Context, t *testing.T, h *harness) {
		suite.RunTestListContinuation(ctx, t, h, h.checkReads)
	}, noStrayReads},
	{"RunTestListContinuationWithFilter", func(ctx context.Context, t *testing.T, h *harness) {
		suite.RunTestListContinuationWithFilter(ctx, t, h, h.checkReads)
	}, noStrayReads},
	{"RunTestListPaginationRareObject", func(ctx context.Context, t *testing.T, h *harness) {
		suite.RunTestListPaginationRareObject(ctx, t, h, h.checkReads)
	}, noStrayReads},
	{"RunTestListInconsistentContinuation", func(ctx context.Context, t *testing.T, h *harness) {
		suite.RunTestListInconsistentContinuation(ctx, t, h, h.compact)
	}, nil},
	{"RunTestCompactRevision", func(ctx context.Context, t *testing.T, h *harness) {
		suite.RunTestCompactRevision(ctx, t, h, h.advance, h.compact)
	}, nil},
	{"RunTestStats", func(ctx context.Context, t *testing.T, h *harness) {
		suite.RunTestStats(ctx, t, h, h.codec, h.prefixer, false)
	}, nil},
	{"RunTestStats/sizes", func(ctx context.Context, t *testing.T, h *harness) {
		require.NoError(t, h.EnableResourceSizeEstimation(h.podKeys))
		suite.RunTestStats(ctx, t, h, h.codec, h.prefixer, true)
	}, nil},
	{"RunTestWatchFromZero", func(ctx context.Context, t *testing.T, h *harness) {
		suite.RunTestWatchFromZero(ctx, t, h, h.compact)
	}, nil},
	{"RunTestWatchWithUnsafeDelete", func(ctx context.Context, t *testing.T, h *harness) {
		suite.RunTestWatchWithUnsafeDelete(ctx, t, h, corruption())
	}, nil},
	{"RunOptionalTestProgressNotify", func(ctx context.Context, t *testing.T, h *harness) {
		suite.RunOptionalTestProgressNotify(ctx, t, h, h.advance)
	}, nil},
	{"RunTestWatchDispatchBookmarkEvents", func(ctx context.Context, t *testing.T, h *harness) {
		suite.RunTestWatchDispatchBookmarkEvents(ctx, t, h, false)
	}, nil},
	{"RunTestOptionalWatchBookmarksWithCorrectResourceVersion", func(ctx context.Context, t *testing.T, h *harness) {
		// Only the watch cache sends bookmarks.
		suite.RunTestOptionalWatchBookmarksWithCorrectResourceVersion(ctx, t, h.cached(t))
	}, timed},
}

func TestStorageSuite(t *testing.T) {
	for _, test := range storageTests {
		t.Run(test.name, func(t *testing.T) {
			if test.gates == nil {
				t.Parallel()
			}
			for gate, on := range test.gates {
				gatetesting.SetFeatureGateDuringTest(t, feature.DefaultFeatureGate, gate, on)
			}
			test.run(t.Context(), t, newHarness(t))
		})
	}
}

func TestNoFunctionOfTheStorageSuiteIsLeftOut(t *testing.T) {
	dir, err := exec.Command("go", "list", "-f", "{{.Dir}}", "k8s.io/apiserver/pkg/storage/testing").Output()
	require.NoError(t, err)
	files, err := filepath.Glob(filepath.Join(strings.TrimSpace(string(dir)), "*_tests.go"))
	require.NoError(t, err)
	var declared, called []string
	for _, file := range files {
		source, err := os.ReadFile(file)
		require.NoError(t, err)
		for _, match := range regexp.MustCompile(`(?m)^func (Run\w+)`).FindAllSubmatch(source, -1) {
			declared = append(declared, string(match[1]))
		}
	}
	for _, test := range storageTests {
		if !strings.Contains(test.name, "/") {
			called = append(called, test.name)
		}
	}
	require.Len(t, declared, 60)
	require.ElementsMatch(t, declared, called)
}
