# The models of saved packages and ladders
