package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"example.com/cohortnet/internal/frontend/api"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/protocol/sampling"
)

type watchFlags struct {
	clientFlags
	filter        sampling.Filter
	minPopulation uint
	timeout       time.Duration
	// hasSynchronized is set once the output has listed the whole topic.
	hasSynchronized bool
}

func newWatchCommand() *cobra.Command {
	var f watchFlags
	command := f.bindTopicCommand(&cobra.Command{
		Use:   "watch TOPIC",
		Short: "Print providers as they arrive and leave, or wait until enough exist",
		Long: `Print the current providers, then "synchronized", then each change, one event per line.
A "stale" event means that changes may be missing until the next "synchronized".`,
		Example: "  cohortnet watch verify-proofs --until 200 --timeout 10m >/dev/null && cohortnet sample verify-proofs",
	}, f.run)
	command.Flags().UintVar(&f.minPopulation, "until", 0, "exit once at least this many providers match")
	command.Flags().DurationVar(&f.timeout, "timeout", 0, "exit after this time, with code 1 if --until is not met, or else 4 if the watch never synchronized")
	registerFilterFlags(command, &f.filter)
	return command
}

func (f *watchFlags) run(command *cobra.Command, service api.Service, topic string) error {
	ctx := command.Context()
	if f.timeout != 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, f.timeout)
		defer cancel()
	}
	population, err := f.printEvents(ctx, command, service, topic)
	switch {
	case f.minPopulation == 0 && !f.hasSynchronized && errors.Is(ctx.Err(), context.DeadlineExceeded):
		return api.NewError(api.StatusRefused, "the watch did not synchronize within --timeout=%s, so providers may be missing", f.timeout)
	case err == nil, ctx.Err() != nil && f.minPopulation == 0:
		return nil
	case ctx.Err() != nil:
		return fmt.Errorf("last saw %s, expected --until=%d: %w", formatCount(population, "matching provider"), f.minPopulation, context.Cause(ctx))
	default:
		return err
	}
}

// printEvents returns a nil error once a synchronized view reaches minPopulation.
func (f *watchFlags) printEvents(ctx context.Context, command *cobra.Command, service api.Service, topic string) (population int, _ error) {
	isSynchronized := false
	for event, err := range service.Watch(ctx, topic, f.filter) {
		if err == nil {
			err = f.writeValue(command, event, func(text *TextBuilder) { formatEvent(text, event) })
		}
		if err != nil {
			return population, err
		}
		population = event.Population
		isSynchronized = event.Kind == seeker.EventSynchronized || isSynchronized && event.Kind != seeker.EventStale
		f.hasSynchronized = f.hasSynchronized || isSynchronized
		if isSynchronized && f.minPopulation > 0 && uint(population) >= f.minPopulation {
			break
		}
	}
	return population, nil
}

func formatEvent(text *TextBuilder, event api.Event) {
	switch provider := event.Provider; {
	case provider != nil:
		text.AddLine("%-12s  %s  %s  %s", event.Kind, provider.ProviderID, formatList(provider.Addresses), formatList(provider.Tags))
	case event.Kind == seeker.EventStale:
		text.AddLine("%-12s  %s", event.Kind, event.Reason)
	default:
		text.AddLine("%-12s  %s", event.Kind, formatCount(event.Population, "provider"))
	}
}
