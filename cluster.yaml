# The cluster that `./beacon cluster start` runs on this machine. docs/configuration.md describes every key.
data_directory: data
host: 127.0.0.1
base_port: 10000

gateways: 1
partitions: 2
spares: 1
journals: 3
feeds: 2
coordinators: 3
zookeepers: 3

# An order trades at most 10% away from the reference price: the last trade's, raised to other accounts' best bid or
# lowered to their best ask. "beacon pair set" changes the band of an existing pair.
pairs:
  - {symbol: BTC-USD, tick_size: 0.01, lot_size: 0.00000001, price_band_basis_points: 1000}
  - {symbol: ETH-USD, tick_size: 0.01, lot_size: 0.00000001, price_band_basis_points: 1000}
  - {symbol: SOL-USD, tick_size: 0.001, lot_size: 0.0001, price_band_basis_points: 1000}
  - {symbol: ETH-BTC, tick_size: 0.00001, lot_size: 0.00000001, price_band_basis_points: 1000}
