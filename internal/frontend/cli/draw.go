package cli

import (
	"github.com/spf13/cobra"

	"example.com/cohortnet/internal/frontend/api"
	"example.com/cohortnet/internal/node/read/proof"
)

type drawFlags struct {
	outputFlags
	genesisPath string
	seed        string
	proofPath   string
}

func newDrawCommand() *cobra.Command {
	var f drawFlags
	command := &cobra.Command{
		Use:     "draw SNAPSHOT_FILE",
		Short:   "Select providers from a snapshot file with a public seed, offline",
		Example: `  cohortnet draw snapshot.json --genesis genesis.json --seed "$BEACON_VALUE" --proof draw.json`,
		Args:    cobra.ExactArgs(1),
		RunE:    func(command *cobra.Command, arguments []string) error { return f.run(command, arguments[0]) },
	}
	f.register(command)
	requireGenesisFlag(command, &f.genesisPath)
	command.Flags().StringVar(&f.seed, "seed", "", "public seed, used exactly as written (required)")
	command.Flags().StringVar(&f.proofPath, "proof", "", "write the proof of the draw to this `file`, for 'cohortnet verify'")
	cobra.CheckErr(command.MarkFlagRequired("seed"))
	return command
}

func (f *drawFlags) run(command *cobra.Command, snapshotPath string) error {
	genesis, err := loadGenesis(f.genesisPath)
	if err != nil {
		return err
	}
	source, err := readDocument(snapshotPath)
	if err != nil {
		return err
	}
	draw, err := proof.Draw(genesis, source, f.seed)
	if err != nil {
		return assignExitCode(err)
	}
	verification, err := api.VerifyDocument(genesis, draw, api.Commitment{})
	if err != nil {
		return err
	}
	if err := writeDocument(f.proofPath, draw); err != nil {
		return err
	}
	return f.writeVerification(command, verification)
}
