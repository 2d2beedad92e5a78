package health

import (
	"math/big"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
)

// ListProbeTopics returns, by cohort index, a topic whose lookup is complete only while that cohort certifies. It is
// the middle of one of the cohort's ranges, whose proof carries the cohort's certificate, or else a split topic with a
// leaf in the cohort. No lookup depends on a cohort with neither, whose topic is zero.
func ListProbeTopics(layout *epoch.Layout) []record.TopicID {
	topics := make([]record.TopicID, layout.CohortCount)
	for _, topic := range layout.ListSplitTopics() {
		for _, leaf := range layout.ListLeaves(topic) {
			topics[layout.FindCohort(leaf)] = topic
		}
	}
	ranges := layout.ListRanges()
	for index, topicRange := range ranges {
		end := new(big.Int).Lsh(big.NewInt(1), 8*uint(len(record.TopicID{})))
		if index+1 < len(ranges) {
			end = getRangeStart(ranges[index+1])
		}
		end.Add(end, getRangeStart(topicRange)).Rsh(end, 1).FillBytes(topics[topicRange.Cohort][:])
	}
	return topics
}

func getRangeStart(topicRange epoch.TopicRange) *big.Int {
	topic := topicRange.GetFirstTopic()
	return new(big.Int).SetBytes(topic[:])
}
