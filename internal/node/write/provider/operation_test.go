package provider_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/node/write/provider"
)

func TestOverlappingUpdatesShareTheirReceipt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, nil)
		h.requireNoError(h.advertiseCapacity(1))
		var results []<-chan error
		for range 5 {
			results = append(results, startWrite(func() error { return h.updateContent(func(a *provider.Advertisement) { a.Capacity++ }) }))
		}
		for _, result := range results {
			h.requireNoError(<-result)
		}
		h.requireSettledCapacity(6)
	})
}

func TestReplacedWriteIsSavedOrSuperseded(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, nil)
		h.requireNoError(h.advertiseCapacity(1))
		time.Sleep(time.Second)
		sent := startWrite(func() error { return h.advertiseCapacity(2) })
		unsent := startWrite(func() error { return h.advertiseCapacity(3) })
		h.requireNoError(h.advertiseCapacity(4))
		h.requireNoError(<-sent)
		h.requireError(<-unsent, provider.ErrSuperseded)

		h.isCohortDown.Store(true)
		unsaved := startWrite(func() error { return h.advertiseCapacity(5) })
		h.requireError(h.withdrawTopic(), provider.ErrNotSaved)
		h.requireError(<-unsaved, provider.ErrSuperseded)
	})
}

func TestWriteIsNotReportedAsSupersededByOneThatCanBeRefused(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, nil)
		h.requireNoError(h.advertiseCapacity(1))
		h.isCohortDown.Store(true)
		h.isDirectoryDown.Store(true)
		first := startWrite(func() error { return h.advertiseCapacity(2) })
		time.Sleep(writeTimeout - time.Second)
		second := startWrite(func() error { return h.advertiseContent(provider.Advertisement{Capacity: 3, Lease: shortLease}) })
		if err := <-first; !errors.Is(err, provider.ErrNotSaved) || errors.Is(err, provider.ErrSuperseded) {
			t.Errorf("err=%v, expected a write that the node keeps trying", err)
		}
		h.unitLimit.Store(-1)
		h.isDirectoryDown.Store(false)
		h.requireError(<-second, provider.ErrTopicLimit)
		h.isCohortDown.Store(false)
		h.requireSettledCapacity(2)
	})
}
