// Package cohortnet embeds a node of a peer-to-peer network in which anyone can
// advertise as a provider of a topic, and anyone can draw a verified, uniformly
// random sample of a topic's providers.
//
// # Trust model
//
// A node trusts only the genesis file and quorums: more than two thirds of the
// authorities sign who sits in which cohort, and more than two thirds of a cohort
// sign the root of its providers' records. [Node.Sample] pins such a root, draws
// its own random ranks and fetches those records with proofs. A lying peer can
// therefore delay a lookup, but cannot choose or hide what it returns.
//
// # Outcomes
//
// Every lookup is complete, partial or refused. A partial sample or listing is returned
// only to a caller that allows it; otherwise the error matches [ErrRefused].
// [Node.DescribeTopic] returns no providers, and reports stale shards as a partial result.
// To finish a failed sample, use [Node.Resume]. Calling Sample again draws new ranks,
// which lets peers that withhold answers select among samples.
//
// [Node.Advertise] and [Node.Withdraw] succeed only with a verified receipt from
// more than two thirds of the responsible cohort.
package cohortnet
