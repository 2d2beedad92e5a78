package cohortp2p

import (
	"github.com/libp2p/go-libp2p/core/discovery"

	"example.com/cohortnet"
)

// sampleOptionsKey is the key of a cohortnet.SampleOptions in discovery.Options.Other.
type sampleOptionsKey struct{}

// Filter restricts FindPeers to the providers that match filter. Tags, capacities and endorsements come from
// providers that advertise with cohortnet.Node: a Router advertises only addresses.
func Filter(filter cohortnet.Filter) discovery.Option {
	return editSampleOptions(func(options *cohortnet.SampleOptions) { options.Filter = filter })
}

// WeightCap sets cohortnet.SampleOptions.WeightCap for FindPeers.
func WeightCap(weightCap uint64) discovery.Option {
	return editSampleOptions(func(options *cohortnet.SampleOptions) { options.WeightCap = weightCap })
}

// MaxPerOperator sets cohortnet.SampleOptions.MaxPerOperator for FindPeers. It requires a Filter with Issuers.
func MaxPerOperator(limit int) discovery.Option {
	return editSampleOptions(func(options *cohortnet.SampleOptions) { options.MaxPerOperator = limit })
}

func editSampleOptions(edit func(*cohortnet.SampleOptions)) discovery.Option {
	return func(settings *discovery.Options) error {
		options := getSampleOptions(settings)
		edit(&options)
		if settings.Other == nil {
			settings.Other = map[any]any{}
		}
		settings.Other[sampleOptionsKey{}] = options
		return nil
	}
}

func getSampleOptions(settings *discovery.Options) cohortnet.SampleOptions {
	options, _ := settings.Other[sampleOptionsKey{}].(cohortnet.SampleOptions)
	return options
}
