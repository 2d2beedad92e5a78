package cli

import (
	"context"
	"sync"
	"time"

	"github.com/spf13/cobra"
)

// progressInterval is longer than most operations, which therefore print no progress.
const progressInterval = 2 * time.Second

// StartProgress prints the result of describe to standard error every progressInterval, until
// stop is called. describe runs on another goroutine.
func StartProgress(command *cobra.Command, describe func() string) (stop func()) {
	ctx, cancel := context.WithCancel(command.Context())
	var reporter sync.WaitGroup
	reporter.Go(func() {
		start, ticks := time.Now(), time.Tick(progressInterval)
		for {
			select {
			case <-ctx.Done():
				return
			case now := <-ticks:
				command.PrintErrf("[%3.0f s] %s\n", now.Sub(start).Seconds(), escapeText(describe()))
			}
		}
	})
	return func() {
		cancel()
		reporter.Wait()
	}
}
