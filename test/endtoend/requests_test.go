package endtoend

import (
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/rpc"
)

func TestMemberSurvivesHostRequestsWithInvalidFields(t *testing.T) {
	runVirtualTest(t, epoch.LocalParameters(), diskCohortSize, func(t *testing.T, n *virtualNetwork) {
		header := n.StartEpoch(headerLead, []epoch.ShardID{epoch.GetRootShard(topicID)}, listIndexes(0, diskCohortSize))
		time.Sleep(2 * headerLead)
		id, term := header.GetCohortID(0), header.Cohorts[0].Term
		fence := epoch.WitnessStatement{Term: term, IsFence: true}
		for name, request := range map[string]*message.HostRequest{
			"no field":                      {},
			"empty report":                  {Report: &message.ShardReport{Recipient: id}},
			"negative cohort index":         {Report: &message.ShardReport{Recipient: epoch.CohortID{Generation: id.Generation, Index: -1}}},
			"sender out of range":           {Manifest: &message.ManifestMessage{Cohort: id, Sender: diskCohortSize}},
			"unknown term":                  {Witness: &epoch.WitnessStatement{Term: epoch.Term{Generation: 99}, IsFence: true}},
			"fence of a running term":       {Witness: &fence},
			"postdated extension":           {Witness: &epoch.WitnessStatement{Term: term, Sequence: 1}},
			"witness cohort out of range":   {Aggregate: &message.AggregateRequest{Statement: fence, CohortIndex: 1}},
			"migration of a current cohort": {Migration: &message.MigrationRequest{Cohort: id, Page: &message.MigrationPage{Offset: -1}}},
		} {
			response, err := rpc.SelectHostMethod(request).Call(t.Context(), n.observer.Client(), n.Peers[0].Address(), request)
			if err == nil && *response != (message.HostResponse{}) {
				t.Errorf("request=%q got response=%+v, expected a refusal", name, response)
			}
		}
		n.requireRecovery(0)
	})
}
