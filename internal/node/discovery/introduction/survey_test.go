package introduction

import (
	"testing"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
)

func TestMostRequestedTopicIsSurveyedFirstAndNoneIsOmitted(t *testing.T) {
	server := NewServer(ServerConfig{Mux: rpc.NewMux(record.NetworkID{})})
	for _, topic := range []byte{1, 2, 2, 3, 3, 3} {
		server.recordRequest(record.TopicID{topic})
	}
	for _, expected := range []byte{3, 2, 1, 0} {
		if topic, _ := server.takeDueSurvey(); topic[0] != expected {
			t.Errorf("topic=%d, expected %d", topic[0], expected)
		}
		server.recordRequest(record.TopicID{3}) // Its next survey is not due yet.
	}
}
