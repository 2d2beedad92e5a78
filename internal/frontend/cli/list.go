package cli

import (
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/spf13/cobra"

	"example.com/cohortnet/internal/frontend/api"
)

type listFlags struct {
	clientFlags
	query      api.ListQuery
	providerID string
}

func newListCommand() *cobra.Command {
	var f listFlags
	command := f.bindTopicCommand(&cobra.Command{
		Use:   "list TOPIC",
		Short: "List all providers of a topic, or look one up by ID",
	}, f.run)
	command.Flags().BoolVar(&f.query.AllowPartial, "allow-partial", false, "print a partial listing instead of refusing")
	command.Flags().StringVar(&f.providerID, "id", "", "look up only the provider with this `ID`")
	registerFilterFlags(command, &f.query.Filter)
	for _, name := range []string{"allow-partial", "tag", "exclude-tag", "any-tag", "reachable", "min-capacity", "exclude-id", "issuer"} {
		command.MarkFlagsMutuallyExclusive("id", name)
	}
	return command
}

func (f *listFlags) run(command *cobra.Command, service api.Service, topic string) error {
	result, err := f.fetchProviders(command, service, topic)
	if err != nil {
		return err
	}
	if err := f.writeResult(command, result, func(text *TextBuilder) { formatResult(text, result) }); err != nil {
		return err
	}
	return checkCompleteness(&result.Topic)
}

// fetchProviders joins all pages. The result describes the snapshot of the first, the oldest, and the worst bound of all.
func (f *listFlags) fetchProviders(command *cobra.Command, service api.Service, topic string) (*api.Result, error) {
	if f.providerID != "" {
		return service.FindProvider(command.Context(), topic, f.providerID)
	}
	var providerCount atomic.Int64
	defer StartProgress(command, func() string { return fmt.Sprintf("%d providers verified", providerCount.Load()) })()
	listing, err := service.List(command.Context(), topic, f.query)
	if err != nil {
		return nil, err
	}
	for listing.NextCursor != "" {
		providerCount.Store(int64(len(listing.Providers)))
		f.query.Cursor = listing.NextCursor
		page, err := service.List(command.Context(), topic, f.query)
		if err != nil {
			return nil, err
		}
		appendPage(listing, page)
	}
	return listing, nil
}

func appendPage(listing, page *api.Result) {
	listing.Providers = append(listing.Providers, page.Providers...)
	listing.NextCursor = page.NextCursor
	if page.Status != api.StatusComplete {
		listing.Status = page.Status
	}
	if joined, added := listing.Bound, page.Bound; joined != nil && added != nil {
		joined.SnapshotAgeMilliseconds = max(joined.SnapshotAgeMilliseconds, added.SnapshotAgeMilliseconds)
		joined.Coverage, joined.IsBounded = min(joined.Coverage, added.Coverage), joined.IsBounded && added.IsBounded
	}
	for _, fault := range page.Faults {
		if !slices.ContainsFunc(listing.Faults, func(known api.Fault) bool { return known.Prefix == fault.Prefix }) {
			listing.Faults = append(listing.Faults, fault)
		}
	}
}
