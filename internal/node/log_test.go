package node

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestRepeatedWarningIsLoggedOnceAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		logger := limitWarnings(slog.New(slog.NewTextHandler(&output, nil)))
		for second := range 630 {
			logger.With("second", second).Warn("disk is full")
			time.Sleep(time.Second)
		}
		logger.Warn("another fault")
		if count := strings.Count(output.String(), "disk is full"); count != warningBurstCount+10 || !strings.Contains(output.String(), "another fault") {
			t.Errorf("count=%d, output:\n%s", count, &output)
		}
	})
}
