package cli

import (
	"errors"
	"fmt"
	"math"
	"math/big"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"example.com/cohortnet/internal/protocol/risk"
)

func newRiskCommand() *cobra.Command {
	return newParentCommand("risk", "Compute capture probabilities, quorum sizes and cohort sizes",
		newQuorumRiskCommand(), newCohortRiskCommand())
}

func newQuorumRiskCommand() *cobra.Command {
	model := risk.Quorum{AttackerShare: 0.2, CaptureShare: 1.0 / 3}
	var flags riskFlags
	command := &cobra.Command{
		Use:   "quorum",
		Short: "Compute the capture probability of a fair quorum, or the size for a risk limit",
		Example: `  cohortnet risk quorum --size 50 --attacker-share 20%
  cohortnet risk quorum --max-risk 1e-6 --population 30000`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			result, err := evaluateRisk(command, &flags, model.ComputeRisk, model.FindSize)
			if err != nil {
				return err
			}
			return flags.writeResult(command, result, func(text *TextBuilder) {
				text.AddRow("Quorum size:", result.Size)
				text.AddRow("Captured by:", fmt.Sprintf("%d or more attackers", result.CaptureCount))
				text.AddRow("Capture probability:", formatProbability(result.CaptureProbability, "draws"))
			})
		},
	}
	flags.register(command)
	command.Flags().Var((*FractionValue)(&model.AttackerShare), "attacker-share", "share of the providers that the attacker controls")
	command.Flags().Var((*FractionValue)(&model.CaptureShare), "capture-share", "share of the seats that captures the quorum")
	command.Flags().IntVar(&model.Population, "population", 0, "number of providers (default unbounded)")
	return command
}

func newCohortRiskCommand() *cobra.Command {
	model := risk.DefaultCohorts()
	var reachableShare float64
	var hostCount int
	var flags riskFlags
	command := &cobra.Command{
		Use:   "cohort",
		Short: "Compute the failure probabilities of a cohort size, or the size for a risk limit",
		Example: `  cohortnet risk cohort --size 160
  cohortnet risk cohort --max-risk 0.003 --liar-share 10%
  cohortnet risk cohort --size 160 --host-count 200 --reachable-share 60%`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if command.Flags().Changed("host-count") {
				rosterShare := model.LiarShare + (1-model.LiarShare)*reachableShare
				flags.size = min(flags.size, int(math.Round(rosterShare*float64(hostCount))))
			}
			roster := model.ApplyReachability(reachableShare)
			cohort, err := evaluateRisk(command, &flags, roster.ComputeRisk, roster.FindSize)
			if err != nil {
				return fmt.Errorf("with liars on %s of the reachable hosts: %w", formatShare(roster.LiarShare), err)
			}
			result := rosterRisk{cohort, roster.LiarShare}
			return flags.writeResult(command, result, func(text *TextBuilder) {
				text.AddRow("Liars' share of the seats:", formatShare(result.SeatLiarShare))
				text.AddRow("Cohort size:", result.Size)
				text.AddRow("Quorum size:", result.QuorumSize)
				text.AddRow("A third or more lie:", formatProbability(result.OverLimitProbability, "cohorts"))
				text.AddRow("Liars can forge:", formatProbability(result.ForgeProbability, "cohorts"))
				text.AddRow("Liars can stall:", formatProbability(result.StallProbability, "cohorts"))
				text.AddRow("Liars can stall any cohort:", formatProbability(result.AnyStallProbability, "epochs"))
			})
		},
	}
	flags.register(command)
	command.Flags().Var((*FractionValue)(&model.LiarShare), "liar-share", "share of the hosts that lie")
	registerReachableShare(command, &reachableShare)
	command.Flags().IntVar(&hostCount, "host-count", 0, "number of hosts; a cohort has no more seats than are reachable (default unbounded)")
	command.MarkFlagsMutuallyExclusive("host-count", "max-risk")
	command.Flags().Var((*FractionValue)(&model.OfflineShare), "offline-share", "share of the honest members that are offline")
	command.Flags().IntVar(&model.Count, "cohort-count", model.Count, "number of cohorts")
	return command
}

// rosterRisk is the risk of cohorts that are drawn from the reachable hosts.
type rosterRisk struct {
	risk.CohortRisk
	SeatLiarShare float64 `json:"seat_liar_share"`
}

func registerReachableShare(command *cobra.Command, share *float64) {
	*share = 1
	command.Flags().Var((*FractionValue)(share), "reachable-share", "share of the honest hosts that peers can reach; the others hold no seat, and liars are always reachable")
}

func formatShare(share float64) string { return fmt.Sprintf("%.3g%%", 100*share) }

// riskFlags selects the direction of a calculation: from size to risk, or from risk to size.
type riskFlags struct {
	outputFlags
	size           int
	maxProbability float64
}

func (f *riskFlags) register(command *cobra.Command) {
	f.outputFlags.register(command)
	command.Flags().IntVar(&f.size, "size", 0, "compute the risk of this size")
	command.Flags().Var((*FractionValue)(&f.maxProbability), "max-risk", "find the smallest size with at most this risk")
	command.MarkFlagsOneRequired("size", "max-risk")
	command.MarkFlagsMutuallyExclusive("size", "max-risk")
}

func evaluateRisk[Risk any](command *cobra.Command, flags *riskFlags, computeRisk func(int) (Risk, error), findSize func(float64) (Risk, error)) (result Risk, err error) {
	if command.Flags().Changed("size") {
		result, err = computeRisk(flags.size)
	} else {
		result, err = findSize(flags.maxProbability)
	}
	if errors.Is(err, risk.ErrInvalidArgument) {
		err = NewUsageError("%w", err)
	}
	return result, err
}

func formatProbability(probability float64, trialName string) string {
	if probability < 1e-12 || probability > 0.1 {
		return fmt.Sprintf("%.3g", probability)
	}
	return fmt.Sprintf("%.3g (1 in %.0f %s)", probability, 1/probability, trialName)
}

// FractionValue is a flag between 0 and 1 that can be written as 0.2, 1/5 or 20%.
type FractionValue float64

// Type implements pflag.Value.
func (f *FractionValue) Type() string { return "fraction" }

func (f *FractionValue) String() string { return strconv.FormatFloat(float64(*f), 'g', 4, 64) }

// Set implements pflag.Value.
func (f *FractionValue) Set(text string) error {
	number, isPercentage := strings.CutSuffix(text, "%")
	fraction, ok := new(big.Rat).SetString(strings.TrimSpace(number))
	if ok && isPercentage {
		fraction.Mul(fraction, big.NewRat(1, 100))
	}
	if !ok || fraction.Sign() < 0 || fraction.Cmp(big.NewRat(1, 1)) > 0 {
		return errors.New("expected a fraction from 0 to 1, such as 0.2, 1/5 or 20%")
	}
	value, _ := fraction.Float64()
	*f = FractionValue(value)
	return nil
}
