package cli

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"example.com/cohortnet/internal/frontend/api"
)

func formatProviders(text *TextBuilder, heading string, providers []api.Provider) {
	if len(providers) == 0 {
		return
	}
	text.AddRow(heading, "SHARD", "CAPACITY", "EXPIRES", "ADDRESSES", "TAGS")
	for _, provider := range providers {
		text.AddRow(provider.ProviderID, formatPrefix(provider.Shard), provider.Capacity,
			formatTime(provider.ExpiresAt), formatList(provider.Addresses), formatList(provider.Tags))
	}
	text.AddRow()
}

func formatResult(text *TextBuilder, result *api.Result) {
	formatProviders(text, "PROVIDER", result.Providers)
	formatProviders(text, "RESERVE", result.Reserves)
	text.AddLine("%s: %d of %s", result.Status, len(result.Providers), formatSnapshot(&result.Topic))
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

// describePartial returns the summary of a partial result. bound can be nil.
func describePartial(bound *api.Bound) string {
	const unbounded = "the result is partial, so it may be biased"
	if bound == nil {
		return unbounded
	}
	summary := unbounded
	if bound.IsBounded {
		summary = "the result is partial, but bounded: no lease or shard raises a provider's chance in a sample"
	}
	age := (time.Duration(bound.SnapshotAgeMilliseconds) * time.Millisecond).Round(100 * time.Millisecond)
	return fmt.Sprintf("%s\n  it covers %.1f%% of the topic, and its oldest shard is %s old", summary, 100*bound.Coverage, age)
}

// checkCompleteness returns an error with exitPartial, naming each fault, unless topic is complete.
func checkCompleteness(topic *api.Topic) error {
	if topic.Status == api.StatusComplete {
		return nil
	}
	lines := []string{describePartial(topic.Bound)}
	for _, fault := range topic.Faults {
		lines = append(lines, fmt.Sprintf("  shard %s is %s: %s", formatPrefix(fault.Prefix), fault.Reason, fault.Detail))
	}
	return &exitError{code: exitPartial, cause: errors.New(strings.Join(lines, "\n"))}
}
