package sampling

import (
	"slices"

	"example.com/cohortnet/internal/format/record"
)

// operator is a name, which all issuers of a filter share, or the issuer of unnamed endorsements.
type operator struct {
	name   string
	issuer record.PublicKey
}

// quotaVerdict says whether a draw that lacks no record would select a matching one.
type quotaVerdict int

const (
	withinQuota quotaVerdict = iota
	overQuota
	// undecided depends on missing records. Such a record takes a slot and is not selected. Otherwise
	// a server could replace a provider by a later one of the same operator, by withholding the first.
	undecided
)

// operatorQuotas applies Options.MaxPerOperator along the order of one Draw.
type operatorQuotas struct {
	query     *Query
	timestamp int64
	// minCounts holds each operator's records within its quota. maxCounts adds the undecided ones.
	minCounts, maxCounts map[operator]int
}

// newOperatorQuotas returns nil, which admits every record, if query has no MaxPerOperator.
func newOperatorQuotas(query *Query, timestamp int64) *operatorQuotas {
	if query.MaxPerOperator == 0 {
		return nil
	}
	return &operatorQuotas{query, timestamp, map[operator]int{}, map[operator]int{}}
}

// chargeRecord counts candidate, a matching record of shard, against each of its operators unless one of them is full.
// missingCount earlier records are missing, and can belong to any operator.
func (q *operatorQuotas) chargeRecord(shard int, candidate record.Record, missingCount int) quotaVerdict {
	if q == nil {
		return withinQuota
	}
	operators, verdict := q.listOperators(shard, candidate), withinQuota
	for _, o := range operators {
		if q.minCounts[o] >= q.query.MaxPerOperator {
			return overQuota
		}
		if q.maxCounts[o]+missingCount >= q.query.MaxPerOperator {
			verdict = undecided
		}
	}
	for _, o := range operators {
		q.maxCounts[o]++
		if verdict == withinQuota {
			q.minCounts[o]++
		}
	}
	return verdict
}

// listOperators returns the distinct operators in the endorsements of candidate that were unexpired at the timestamp of
// shard, so that delaying a lookup changes none. An issuer's named endorsement supersedes its unnamed one.
func (q *operatorQuotas) listOperators(shard int, candidate record.Record) (operators []operator) {
	judgedAt := q.timestamp
	if q.query.Shards != nil {
		judgedAt = min(judgedAt, q.query.Shards[shard].Timestamp)
	}
	endorsements := q.query.Filter.listEndorsements(candidate)
	for _, e := range endorsements {
		found := operator{name: e.Operator}
		if !e.HasOperator() {
			found.issuer = e.Issuer
		}
		isSuperseded := !e.HasOperator() && slices.ContainsFunc(endorsements, func(other record.Endorsement) bool {
			return other.Issuer == e.Issuer && other.HasOperator() && other.ExpiresAt > judgedAt
		})
		if e.ExpiresAt > judgedAt && !isSuperseded && !slices.Contains(operators, found) {
			operators = append(operators, found)
		}
	}
	return operators
}
