# A book with few orders takes 128 to 400 KiB

- **Status:** Fixed in af8ba623, which keeps a [small book](../small-books.md) in short pages.
- **Found by:** a model's review of [loosened tests](../restored-tests.md).
- **Cause:** A book starts with eight pages of 16 KiB, and each side keeps up to 2,048 empty levels for reuse. All of it is charged to the
  page budget, so it ends no node.
- **Test:** `PairStateTest.shouldKeepABookOfOneOrderSmall`.
- **Earlier attempt:** Pages of 8 KiB and 512 empty levels passed that test, and failed both cases of `PageCodecTest`: the page size is part of the
  snapshot format. It was not kept. It saves about 100 MiB over 400 pairs at most, for a new format, twice the pages in every large book, and tree
  searches for every book that quotes over 512 prices. Its speed was not measured.
