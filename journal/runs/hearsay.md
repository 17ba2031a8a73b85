# Packages that their bumps had not seen

    ferro faults --gateway --nodes 4 --builders 1 --block-interval 0 --rate 0 --silence-ms 1500 --seed S
