package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"example.com/cohortnet/internal/frontend/api"
)

func newTopicCommand() *cobra.Command {
	var f clientFlags
	return f.bindTopicCommand(&cobra.Command{
		Use:   "topic TOPIC",
		Short: "Show a topic's shards with their certified counts and ages",
	}, func(command *cobra.Command, service api.Service, name string) error {
		topic, err := service.DescribeTopic(command.Context(), name)
		if err != nil {
			return err
		}
		if err := f.writeResult(command, topic, func(text *TextBuilder) { formatTopic(text, topic) }); err != nil {
			return err
		}
		return checkCompleteness(topic)
	})
}

func formatTopic(text *TextBuilder, topic *api.Topic) {
	text.AddRow("SHARD", "PROVIDERS", "BUCKET", "COHORT", "AGE")
	for _, shard := range topic.Shards {
		text.AddRow(formatPrefix(shard.Prefix), shard.Count, shard.CountBucket, shard.Cohort, fmt.Sprintf("%.1f s", float64(shard.AgeMilliseconds)/1000))
	}
	text.AddRow()
	text.AddLine("%s: %s", topic.Status, formatSnapshot(topic))
}
