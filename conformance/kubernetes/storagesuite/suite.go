// Package storagesuite runs the tests of k8s.io/apiserver/pkg/storage/testing that apply to a store.
//
// Two modules import it, each with another release of Kubernetes' libraries. So it may use only what is the same in both.
package storagesuite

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

// A Release is what differs between the releases of Kubernetes' libraries.
type Release struct {
	NewStore NewStore
	// Cases are those that only this release has, or that take other arguments in it.
	Cases map[string]func(context.Context, *testing.T, *Rig)
}

// Run runs the cases on a whole shard and on a striped one. They share that shard, and some expect consecutive revisions, so they run one at a time.
func Run(t *testing.T, release Release) {
	// Feature gates belong to the process, so the two take turns.
	t.Run("whole", func(t *testing.T) { runOn(t, "shards: [default]", false, release) })
	t.Run("striped", func(t *testing.T) { runOn(t, "shards: [{name: default, stripes: 3}]", true, release) })
}

func runOn(t *testing.T, config string, striped bool, release Release) {
	endpoints := harness.Start(t, harness.Options{
		Config: config, Args: []string{"--watch-progress-interval=1s"},
	}).Endpoints("default")
	type gates = gatetesting.FeatureOverrides
	runWith := func(set gates, name string, test func(context.Context, *testing.T, *Rig)) {
		t.Run(name, func(t *testing.T) {
			gatetesting.SetFeatureGatesDuringTest(t, feature.DefaultFeatureGate, set)
			r := newRig(t, endpoints, release.NewStore)
			r.Striped = striped
			test(t.Context(), t, r)
		})
	}
	run := func(name string, test func(context.Context, *testing.T, *Rig)) { runWith(nil, name, test) }

	for _, c := range []struct {
		name string
		test func(context.Context, *testing.T, storage.Interface)
	}{
		{"WatchSemantics", suite.RunWatchSemantics}, // first, since it watches from revision 1
		{"CreateWithTTL", suite.RunTestCreateWithTTL},
		{"CreateWithKeyExist", suite.RunTestCreateWithKeyExist},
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
		{"WatchInitializationSignal", suite.RunTestWatchInitializationSignal},
		{"ClusterScopedWatch", suite.RunTestClusterScopedWatch},
		{"NamespaceScopedWatch", suite.RunTestNamespaceScopedWatch},
		{"SendInitialEventsBackwardCompatibility", suite.RunSendInitialEventsBackwardCompatibility},
		{"WatchSemanticInitialEventsExtended", suite.RunWatchSemanticInitialEventsExtended},
		{"WatchListMatchSingle", suite.RunWatchListMatchSingle},
	} {
		run(c.name, func(ctx context.Context, t *testing.T, r *Rig) { c.test(ctx, t, r) })
	}

	for name, test := range map[string]func(context.Context, *testing.T, suite.InterfaceWithPrefixTransformer){
		"ListResourceVersionMatch":          suite.RunTestListResourceVersionMatch,
		"GuaranteedUpdateChecksStoredData":  suite.RunTestGuaranteedUpdateChecksStoredData,
		"TransformationFailure":             suite.RunTestTransformationFailure,
		"WatchError":                        suite.RunTestWatchError,
		"WatchErrorIsBlockingFurtherEvents": suite.RunWatchErrorIsBlockingFurtherEvents,
	} {
		run(name, func(ctx context.Context, t *testing.T, r *Rig) { test(ctx, t, r) })
	}

	run("Create", func(ctx context.Context, t *testing.T, r *Rig) {
		suite.RunTestCreate(ctx, t, r, r.checkStored)
	})
	run("GuaranteedUpdate", func(ctx context.Context, t *testing.T, r *Rig) {
		suite.RunTestGuaranteedUpdate(ctx, t, r, r.checkStored)
	})
	runWith(gates{features.EtcdRangeStream: false}, "List", func(ctx context.Context, t *testing.T, r *Rig) {
		suite.RunTestList(ctx, t, r, r.Compact, false, r.Lists)
	})
	runWith(gates{features.EtcdRangeStream: true}, "ListStreamed", func(ctx context.Context, t *testing.T, r *Rig) {
		suite.RunTestList(ctx, t, r, r.Compact, false, r.Lists)
	})
	run("ConsistentList", func(ctx context.Context, t *testing.T, r *Rig) {
		suite.RunTestConsistentList(ctx, t, r, r.IncreaseRevision, false, true, false)
	})
	run("GetListNonRecursive", func(ctx context.Context, t *testing.T, r *Rig) {
		suite.RunTestGetListNonRecursive(ctx, t, r.IncreaseRevision, r)
	})
	run("ListContinuation", func(ctx context.Context, t *testing.T, r *Rig) {
		suite.RunTestListContinuation(ctx, t, r, r.checkCalls)
	})
	run("ListPaginationRareObject", func(ctx context.Context, t *testing.T, r *Rig) {
		suite.RunTestListPaginationRareObject(ctx, t, r, r.checkCalls)
	})
	run("ListContinuationWithFilter", func(ctx context.Context, t *testing.T, r *Rig) {
		suite.RunTestListContinuationWithFilter(ctx, t, r, r.checkCalls)
	})
	run("ListInconsistentContinuation", func(ctx context.Context, t *testing.T, r *Rig) {
		suite.RunTestListInconsistentContinuation(ctx, t, r, r.Compact)
	})
	run("CompactRevision", func(ctx context.Context, t *testing.T, r *Rig) {
		suite.RunTestCompactRevision(ctx, t, r, r.IncreaseRevision, r.Compact)
	})
	run("WatchFromZero", func(ctx context.Context, t *testing.T, r *Rig) {
		suite.RunTestWatchFromZero(ctx, t, r, r.Compact)
	})
	run("ProgressNotify", func(ctx context.Context, t *testing.T, r *Rig) {
		suite.RunOptionalTestProgressNotify(ctx, t, r, r.IncreaseRevision)
	})
	run("WatchDispatchBookmarkEvents", func(ctx context.Context, t *testing.T, r *Rig) {
		suite.RunTestWatchDispatchBookmarkEvents(ctx, t, r, false)
	})
	run("Stats", func(ctx context.Context, t *testing.T, r *Rig) {
		must(t, r.EnableResourceSizeEstimation(r.keys))
		suite.RunTestStats(ctx, t, r, r.Codec, r.prefix, true)
	})
	runWith(gates{features.AllowUnsafeMalformedObjectDeletion: true}, "DeleteWithConflictAndMissingExpectedTransformOrDecodeError", func(ctx context.Context, t *testing.T, r *Rig) {
		suite.RunTestDeleteWithConflictAndMissingExpectedTransformOrDecodeError(ctx, t, r, r.breakable.broken.Store)
	})
	runWith(gates{features.AllowUnsafeMalformedObjectDeletion: true}, "DeleteExpectedTransformOrDecodeError", func(ctx context.Context, t *testing.T, r *Rig) {
		suite.RunTestDeleteExpectedTransformOrDecodeError(ctx, t, r, r.breakable.broken.Store)
	})
	runWith(gates{features.AllowUnsafeMalformedObjectDeletion: true}, "DeleteWithSuggestionAndMissingExpectedTransformOrDecodeError", func(ctx context.Context, t *testing.T, r *Rig) {
		suite.RunTestDeleteWithSuggestionAndMissingExpectedTransformOrDecodeError(ctx, t, r)
	})
	runWith(gates{features.AllowUnsafeMalformedObjectDeletion: true}, "GetListWithErrorAggregation", func(ctx context.Context, t *testing.T, r *Rig) {
		r.Interface = etcd3.NewStoreWithUnsafeCorruptObjectDeletion(r.Interface, Pods)
		suite.RunTestGetListWithErrorAggregation(ctx, t, r, corruptObjectError(ctx))
	})
	runWith(gates{features.AllowUnsafeMalformedObjectDeletion: false}, "GetListWithoutErrorAggregation", func(ctx context.Context, t *testing.T, r *Rig) {
		suite.RunTestGetListWithoutErrorAggregation(ctx, t, r, corruptObjectError(ctx))
	})
	runWith(gates{features.AllowUnsafeMalformedObjectDeletion: true}, "WatchWithUnsafeDelete", func(ctx context.Context, t *testing.T, r *Rig) {
		suite.RunTestWatchWithUnsafeDelete(ctx, t, r, corruptObjectError(ctx))
	})
	for name, test := range release.Cases {
		run(name, test)
	}
}
