package cohortnet_test

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/cohortnet"
)

func ExampleNode_Sample() {
	genesis, err := cohortnet.LoadGenesis("genesis.json")
	if err != nil {
		panic(err)
	}
	node, err := cohortnet.New(cohortnet.Config{Genesis: genesis, Mode: cohortnet.ModeSeek})
	if err != nil {
		panic(err)
	}
	defer func() { _ = node.Close() }()

	quorum, err := node.Sample(context.Background(), "verify-proofs", cohortnet.SampleOptions{Count: 50})
	if refused, ok := errors.AsType[*cohortnet.RefusedError](err); ok && refused.Lookup != nil {
		quorum, err = node.Resume(context.Background(), refused.Lookup) // the same ranks: no bias
	}
	if err != nil {
		panic(err)
	}
	for _, provider := range quorum.Providers {
		fmt.Println(provider.ID(), provider.Addresses())
	}
}

func ExampleNode_Advertise() {
	genesis, err := cohortnet.LoadGenesis("genesis.json")
	if err != nil {
		panic(err)
	}
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	node, err := cohortnet.New(cohortnet.Config{Genesis: genesis, DataDirectory: "data"})
	if err != nil {
		panic(err)
	}
	defer func() { _ = node.Close() }()

	receipt, err := node.Advertise(ctx, "transcode-av1", cohortnet.Advertisement{
		Addresses: []string{"/ip4/192.0.2.7/tcp/9000"},
		Tags:      []string{"gpu"},
	})
	if err != nil {
		panic(err)
	}
	fmt.Printf("saved by %d of %d members\n", receipt.AckCount, receipt.CohortSize)
}
