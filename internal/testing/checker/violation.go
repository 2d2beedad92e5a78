package checker

import "fmt"

// CheckName identifies one check in a report.
type CheckName string

// Checks on single operations. One failure disproves a guarantee.
const (
	CheckInvalidRecord    CheckName = "invalid_record"
	CheckExpiredRecord    CheckName = "expired_record"
	CheckUnknownRecord    CheckName = "unknown_record"
	CheckSupersededRecord CheckName = "superseded_record"
	CheckMissingProvider  CheckName = "missing_provider"
	CheckExcludedProvider CheckName = "excluded_provider"
	CheckDeflatedCount    CheckName = "deflated_count"
	CheckInflatedCount    CheckName = "inflated_count"
	CheckStaleSnapshot    CheckName = "stale_snapshot"
	CheckShardTolerance   CheckName = "shard_tolerance"
	CheckPartialCoverage  CheckName = "partial_coverage"
	CheckMalformedResult  CheckName = "malformed_result"
	CheckReceiptQuorum    CheckName = "receipt_quorum"
	CheckReceiptIssuer    CheckName = "receipt_issuer"
)

// Statistical checks. Together they fail on a fair sampler with probability at
// most FalseFailureProbability.
const (
	CheckProviderUniformity CheckName = "provider_uniformity"
	CheckPrefixShare        CheckName = "prefix_share"
	CheckAttackerShare      CheckName = "attacker_share"
	CheckCaptureRate        CheckName = "capture_rate"
	CheckIndependence       CheckName = "independence"
	CheckReplacementRate    CheckName = "replacement_rate"
	CheckPartialBound       CheckName = "partial_bound"
)

const maxExampleCount = 8

// Violation counts the failures of one check and describes some of them.
type Violation struct {
	Count    int      `json:"count"`
	Examples []string `json:"examples"`
}

// Violations maps each failed check to its failures.
type Violations map[CheckName]*Violation

func (v Violations) addf(check CheckName, format string, arguments ...any) {
	violation := getOrCreate(v, check)
	violation.Count++
	if len(violation.Examples) < maxExampleCount {
		violation.Examples = append(violation.Examples, fmt.Sprintf(format, arguments...))
	}
}

func (v *Violation) merge(other *Violation) {
	v.Count += other.Count
	v.Examples = append(v.Examples, other.Examples...)
	v.Examples = v.Examples[:min(len(v.Examples), maxExampleCount)]
}
