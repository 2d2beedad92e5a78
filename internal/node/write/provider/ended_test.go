package provider

import (
	"fmt"
	"testing"
)

func TestHistoryKeepsTheLatestWithdrawalOfTheLatestTopics(t *testing.T) {
	var history withdrawalHistory
	for index := range maxEndedTopicCount + 1 {
		history.addTopic(endedTopic{fmt.Sprint(index), 1})
	}
	history.addTopic(endedTopic{"2", 2})
	topics := history.Topics
	if len(topics) != maxEndedTopicCount || topics[0].Topic != "1" || topics[1].Topic != "3" || topics[len(topics)-1] != (endedTopic{"2", 2}) {
		t.Errorf("topics=%v", topics)
	}
}
