// Package sampling selects a uniform sample from a pinned snapshot.
//
// A sample is a pure function of the snapshot, a [Query] and the time at which
// leases are judged. The seed selects a [Sequence], a permutation of all live
// records, and the sample is the first Query.Count records of that permutation
// that are unexpired and match the filter. Nothing that a server does after the
// snapshot is pinned can therefore change the sample; a server can only delay it.
// [Options] add reserves, reorder the permutation by weight, and limit each operator; spec/sampling.md has the rules.
// [NewPartialSampler] bounds each provider's chance in a snapshot that is not complete.
//
// The package performs no I/O and verifies no proof.
package sampling
