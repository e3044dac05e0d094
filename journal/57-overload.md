# Overload

Being measured.
