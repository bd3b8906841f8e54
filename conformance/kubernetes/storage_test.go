package kubernetes

import (
	"context"
	"testing"

	"k8s.io/apiserver/pkg/features"
	"k8s.io/apiserver/pkg/storage"
	"k8s.io/apiserver/pkg/storage/etcd3"
	suite "k8s.io/apiserver/pkg/storage/testing"
	"k8s.io/apiserver/pkg/util/feature"
	gatetesting "k8s.io/component-base/featuregate/testing"

	"example.com/keyspace.git/conformance/harness"
)

// TestStorageSuite runs the 59 tests of k8s.io/apiserver/pkg/storage/testing that apply to a store.
// They share one shard, and some expect consecutive revisions, so they run one at a time.
func TestStorageSuite(t *testing.T) {
	t.Parallel()
	// Feature gates belong to the process, so the two take turns.
	t.Run("whole", func(t *testing.T) { runStorageSuite(t, "shards: [default]") })
	t.Run("striped", func(t *testing.T) { runStorageSuite(t, "shards: [{name: default, stripes: 3}]") })
}

func runStorageSuite(t *testing.T, config string) {
	endpoints := harness.Start(t, harness.Options{
		Config: config, Args: []string{"--watch-progress-interval=1s"},
	}).Endpoints("default")
	type gates = gatetesting.FeatureOverrides
	runWith := func(set gates, name string, test func(context.Context, *testing.T, *rig)) {
		t.Run(name, func(t *testing.T) {
			gatetesting.SetFeatureGatesDuringTest(t, feature.DefaultFeatureGate, set)
			test(t.Context(), t, newRig(t, endpoints))
		})
	}
	run := func(name string, test func(context.Context, *testing.T, *rig)) { runWith(nil, name, test) }

	for _, c := range []struct {
		name string
		test func(context.Context, *testing.T, storage.Interface)
	}{
		{"WatchSemantics", suite.RunWatchSemantics}, // first, since it watches from revision 1
		{"CreateWithTTL", suite.RunTestCreateWithTTL},
		{"CreateWithKeyExist", suite.RunTestCreateWithKeyExist},
		{"Get", suite.RunTestGet},
		{"UnconditionalDelete", suite.RunTestUnconditionalDelete},
		{"ConditionalDelete", suite.RunTestConditionalDelete},
		{"DeleteWithSuggestion", suite.RunTestDeleteWithSuggestion},
		{"DeleteWithSuggestionAndConflict", suite.RunTestDeleteWithSuggestionAndConflict},
		{"DeleteWithConflict", suite.RunTestDeleteWithConflict},
		{"DeleteWithSuggestionOfDeletedObject", suite.RunTestDeleteWithSuggestionOfDeletedObject},
		{"ValidateDeletionWithSuggestion", suite.RunTestValidateDeletionWithSuggestion},
		{"ValidateDeletionWithOnlySuggestionValid", suite.RunTestValidateDeletionWithOnlySuggestionValid},
		{"PreconditionalDeleteWithSuggestion", suite.RunTestPreconditionalDeleteWithSuggestion},
		{"PreconditionalDeleteWithOnlySuggestionPass", suite.RunTestPreconditionalDeleteWithOnlySuggestionPass},
		{"GetListRecursivePrefix", suite.RunTestGetListRecursivePrefix},
		{"GuaranteedUpdateWithTTL", suite.RunTestGuaranteedUpdateWithTTL},
		{"GuaranteedUpdateWithConflict", suite.RunTestGuaranteedUpdateWithConflict},
		{"GuaranteedUpdateWithSuggestionAndConflict", suite.RunTestGuaranteedUpdateWithSuggestionAndConflict},
		{"ListPaging", suite.RunTestListPaging},
		{"NamespaceScopedList", suite.RunTestNamespaceScopedList},
		{"KeySchema", suite.RunTestKeySchema},
		{"Watch", suite.RunTestWatch},
		{"DeleteTriggerWatch", suite.RunTestDeleteTriggerWatch},
		{"WatchFromNonZero", suite.RunTestWatchFromNonZero},
		{"DelayedWatchDelivery", suite.RunTestDelayedWatchDelivery},
		{"WatchContextCancel", suite.RunTestWatchContextCancel},
		{"WatcherTimeout", suite.RunTestWatcherTimeout},
		{"WatchDeleteEventObjectHaveLatestRV", suite.RunTestWatchDeleteEventObjectHaveLatestRV},
		{"WatchInitializationSignal", suite.RunTestWatchInitializationSignal},
		{"ClusterScopedWatch", suite.RunTestClusterScopedWatch},
		{"NamespaceScopedWatch", suite.RunTestNamespaceScopedWatch},
		{"SendInitialEventsBackwardCompatibility", suite.RunSendInitialEventsBackwardCompatibility},
		{"WatchSemanticInitialEventsExtended", suite.RunWatchSemanticInitialEventsExtended},
		{"WatchListMatchSingle", suite.RunWatchListMatchSingle},
	} {
		run(c.name, func(ctx context.Context, t *testing.T, r *rig) { c.test(ctx, t, r) })
	}

	for name, test := range map[string]func(context.Context, *testing.T, suite.InterfaceWithPrefixTransformer){
		"ListResourceVersionMatch":          suite.RunTestListResourceVersionMatch,
		"GuaranteedUpdateChecksStoredData":  suite.RunTestGuaranteedUpdateChecksStoredData,
		"TransformationFailure":             suite.RunTestTransformationFailure,
		"WatchError":                        suite.RunTestWatchError,
		"WatchErrorIsBlockingFurtherEvents": suite.RunWatchErrorIsBlockingFurtherEvents,
	} {
		run(name, func(ctx context.Context, t *testing.T, r *rig) { test(ctx, t, r) })
	}

	run("Create", func(ctx context.Context, t *testing.T, r *rig) {
		suite.RunTestCreate(ctx, t, r, r.checkStored)
	})
	run("GuaranteedUpdate", func(ctx context.Context, t *testing.T, r *rig) {
		suite.RunTestGuaranteedUpdate(ctx, t, r, r.checkStored)
	})
	runWith(gates{features.EtcdRangeStream: false}, "List", func(ctx context.Context, t *testing.T, r *rig) {
		suite.RunTestList(ctx, t, r, r.compact, false, r.lists)
	})
	runWith(gates{features.EtcdRangeStream: true}, "ListStreamed", func(ctx context.Context, t *testing.T, r *rig) {
		suite.RunTestList(ctx, t, r, r.compact, false, r.lists)
	})
	run("ConsistentList", func(ctx context.Context, t *testing.T, r *rig) {
		suite.RunTestConsistentList(ctx, t, r, r.increaseRevision, false, true, false)
	})
	run("GetListNonRecursive", func(ctx context.Context, t *testing.T, r *rig) {
		suite.RunTestGetListNonRecursive(ctx, t, r.increaseRevision, r)
	})
	run("ListContinuation", func(ctx context.Context, t *testing.T, r *rig) {
		suite.RunTestListContinuation(ctx, t, r, r.checkCalls)
	})
	run("ListPaginationRareObject", func(ctx context.Context, t *testing.T, r *rig) {
		suite.RunTestListPaginationRareObject(ctx, t, r, r.checkCalls)
	})
	run("ListContinuationWithFilter", func(ctx context.Context, t *testing.T, r *rig) {
		suite.RunTestListContinuationWithFilter(ctx, t, r, r.checkCalls)
	})
	run("ListInconsistentContinuation", func(ctx context.Context, t *testing.T, r *rig) {
		suite.RunTestListInconsistentContinuation(ctx, t, r, r.compact)
	})
	run("CompactRevision", func(ctx context.Context, t *testing.T, r *rig) {
		suite.RunTestCompactRevision(ctx, t, r, r.increaseRevision, r.compact)
	})
	run("WatchFromZero", func(ctx context.Context, t *testing.T, r *rig) {
		suite.RunTestWatchFromZero(ctx, t, r, r.compact)
	})
	run("ProgressNotify", func(ctx context.Context, t *testing.T, r *rig) {
		suite.RunOptionalTestProgressNotify(ctx, t, r, r.increaseRevision)
	})
	run("WatchDispatchBookmarkEvents", func(ctx context.Context, t *testing.T, r *rig) {
		suite.RunTestWatchDispatchBookmarkEvents(ctx, t, r, false)
	})
	run("Stats", func(ctx context.Context, t *testing.T, r *rig) {
		must(t, r.EnableResourceSizeEstimation(r.keys))
		suite.RunTestStats(ctx, t, r, &r.codec, r.prefix, true)
	})
	runWith(gates{features.AllowUnsafeMalformedObjectDeletion: true}, "DeleteWithConflictAndMissingExpectedTransformOrDecodeError", func(ctx context.Context, t *testing.T, r *rig) {
		suite.RunTestDeleteWithConflictAndMissingExpectedTransformOrDecodeError(ctx, t, r, r.codec.broken.Store)
	})
	runWith(gates{features.AllowUnsafeMalformedObjectDeletion: true}, "DeleteExpectedTransformOrDecodeError", func(ctx context.Context, t *testing.T, r *rig) {
		suite.RunTestDeleteExpectedTransformOrDecodeError(ctx, t, r, r.codec.broken.Store)
	})
	runWith(gates{features.AllowUnsafeMalformedObjectDeletion: true}, "DeleteWithSuggestionAndMissingExpectedTransformOrDecodeError", func(ctx context.Context, t *testing.T, r *rig) {
		suite.RunTestDeleteWithSuggestionAndMissingExpectedTransformOrDecodeError(ctx, t, r)
	})
	runWith(gates{features.AllowUnsafeMalformedObjectDeletion: true}, "GetListWithErrorAggregation", func(ctx context.Context, t *testing.T, r *rig) {
		r.Interface = etcd3.NewStoreWithUnsafeCorruptObjectDeletion(r.Interface, podResource)
		suite.RunTestGetListWithErrorAggregation(ctx, t, r, corruptObjectError(ctx))
	})
	runWith(gates{features.AllowUnsafeMalformedObjectDeletion: false}, "GetListWithoutErrorAggregation", func(ctx context.Context, t *testing.T, r *rig) {
		suite.RunTestGetListWithoutErrorAggregation(ctx, t, r, corruptObjectError(ctx))
	})
	runWith(gates{features.AllowUnsafeMalformedObjectDeletion: true}, "WatchWithUnsafeDelete", func(ctx context.Context, t *testing.T, r *rig) {
		suite.RunTestWatchWithUnsafeDelete(ctx, t, r, corruptObjectError(ctx))
	})
}
