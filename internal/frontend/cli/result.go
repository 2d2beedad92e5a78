package cli

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"example.com/cohortnet/internal/frontend/api"
)

func formatProviders(text *textBuilder, providers []api.Provider) {
	if len(providers) == 0 {
		return
	}
	text.addRow("PROVIDER", "SHARD", "CAPACITY", "EXPIRES", "ADDRESSES", "TAGS")
	for _, provider := range providers {
		text.addRow(provider.ProviderID, formatPrefix(provider.Shard), provider.Capacity,
			formatTime(provider.ExpiresAt), formatList(provider.Addresses), formatList(provider.Tags))
	}
	text.addRow()
}

func formatResult(text *textBuilder, result *api.Result) {
	formatProviders(text, result.Providers)
	text.addLine("%s: %d of %s", result.Status, len(result.Providers), formatSnapshot(&result.Topic))
}

func formatSnapshot(topic *api.Topic) string {
	return fmt.Sprintf("%s in %s, certified at %s",
		formatCount(int(topic.Population), "provider"), formatCount(len(topic.Shards), "shard"), formatTime(topic.SnapshotTime))
}

func formatCount(count int, noun string) string {
	if count != 1 {
		noun += "s"
	}
	return fmt.Sprintf("%d %s", count, noun)
}

func formatPrefix(prefix string) string { return prefix + "*" }

func formatList(items []string) string { return cmp.Or(strings.Join(items, ","), "-") }

func formatTime(timestamp time.Time) string {
	if timestamp.IsZero() {
		return "-"
	}
	return timestamp.UTC().Format(time.RFC3339)
}

// checkCompleteness returns an error with exitPartial, naming each fault, unless topic is complete.
func checkCompleteness(topic *api.Topic) error {
	if topic.Status == api.StatusComplete {
		return nil
	}
	lines := []string{"the result is partial, so it may be biased"}
	for _, fault := range topic.Faults {
		lines = append(lines, fmt.Sprintf("  shard %s is %s: %s", formatPrefix(fault.Prefix), fault.Reason, fault.Detail))
	}
	return &exitError{code: exitPartial, cause: errors.New(strings.Join(lines, "\n"))}
}
