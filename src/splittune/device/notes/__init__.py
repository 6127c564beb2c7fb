"""Reading notes files and packing notes into steps. Imports only `protocol`."""
