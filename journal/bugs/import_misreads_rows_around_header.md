# Imports misread rows around the header

`import_misreads_rows_around_header`. Found by an independent model, testing [the fix for bad files](import_accepts_bad_files.md).

A row above the header was dropped if its amount did not parse, as `1,250` or `$12.00`, and a second header with a byte order mark became a
wallet. Anything in the shape of an amount now counts, and repeated headers are compared as headers are matched.

Cost: one more comparison for each row. Tests: `CsvImportTest.importDeposits_rowAboveHeader*`, `CsvTableTest`. The reproduction passes now.
