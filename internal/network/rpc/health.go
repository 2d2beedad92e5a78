package rpc

import "example.com/cohortnet/internal/format/message"

// GetSuspectCohort makes a peer with a seat probe the cohorts, unless it has just done so.
var GetSuspectCohort = Method[Empty, message.SuspectCohort]{Kind: 80, Name: "get-suspect-cohort", MaxRequestLength: 16}
