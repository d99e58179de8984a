# Assets: what a fill moves

With BTC-USD (tick 0.01, lot 0.00001) and ETH-USD (0.01, 0.0001) listed, one ether at 3000.00 cost 300 dollars. A fill moved
ticks x lots of asset 0, so each listing implied its own unit for the same balance. Nothing checked that they agreed, and
`verify` passed, because the wrong amounts still added up. Only the chosen design was built; the others lost by reasoning.

## Two factors, fixed for good

| Option | Why not, or why |
| --- | --- |
| Round each fill to the quote's unit | The sum of an order's fills then differs from what it froze, and someone owns the dust |
| Balances of 128 bits at one fine scale | Changes the stored holdings and the hottest arithmetic, for pairs that can simply be refused |
| **Two whole factors for each listing, or no listing** | Chosen. Two multiplications, and the matching engine never hears of assets |

The price is decimals: that BTC-USD needs a dollar of seven. The factors are stored as differences from the plain ones, in an
array that ends with the last instrument that is not plain, so a tape's orders load nothing more.

## Listings that disagreed before the upgrade

The first idea was to give ETH-USD its true factor of 10 at the upgrade. Its open orders had frozen a tenth of what they
would then cost, and two order-management groups start the new rules at different points of the same results, so the two
sides of one fill could have been settled at different scales. Relisting in place once the book is empty has the same
flaw, as no group can see that the others are empty. Hence the rule that an instrument's factors never change. A listing
whose factors contradict the units is retired, and the pair goes on under a new number, which takes over the symbol.

Which listing was right cannot be known. Retiring them all until the operator chooses would stop a venue whose only fault
is one forgotten listing. So the lowest number decides, rather than the earliest, because an added group was given its
instruments by number. That guess is wrong for a venue that kept the 600 default instruments and traded only its own, as
a trial upgrade confirmed; `--revalue` is the way out. It changes no factor, only which listings count as retired.

The retirement's alarm first ended when the instrument was halted. That was bad advice, since a halt refuses the cancels
that wind it down, and a revaluation can retire 600 at once. It now ends with `clear-alarm`.

## Several groups

Sending each listing to every group looked enough, as the rules are deterministic. It is not: an unnamed asset takes its unit
from the first listing that a group *hears of*. If one group is away for the first listing and back for the second, the two
get different factors, and each fill between them makes or destroys money. So the first group decides, and the rest get
copies of its units and factors.
