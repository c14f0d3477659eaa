# 600 machines
